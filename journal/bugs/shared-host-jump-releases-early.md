# A jump on the host of the leader and a relay released a batch early

Fixed. It was stated as a limit in principle. An independent model reviewer rejected that, and a model tester showed it on real processes.

**Symptom.** After a jump of 50 ms, one participant had a batch 16.4 ms before its release time.

**Cause.** After a gap in its clock, a relay takes a key that has just committed as [proof that no jump occurred](leader-clock-jump.md#relays). The leader's commit time came from the same clock.

**Fix.** The key states how much of its commit time the leader has not verified, in a trailing field, and the relay subtracts that. The commit time itself stays, because the release schedule measures delays from it.

**Cost.** 8 bytes for each key. If the leader and a relay stall together, that relay's keys wait for its next probe, up to 10 ms.

**Test.** `EarlyKnowledgeTest.keyFromLeaderOnSameHostVerifiesNoJump`.
