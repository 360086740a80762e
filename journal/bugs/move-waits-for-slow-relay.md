# A move waits for a slow relay, although a healthy one is reachable

Found by an independent model tester of the feed. It is a regression of [an earlier fix](feed-stays-on-cut-off-relay.md), which stays because that outage had no limit.

**Symptom.** The relay in use is cut off, the next one gets the leader's keys but no batches, and the third is healthy. The interruption is
5.3 s in Java and 4.3 s in Python, against 2.1 s and 3.2 s before that fix. Nothing is lost.

**Cause.** A client has one candidate at a time. Neither `ParticipantClient.runCandidate` nor `RelaySession.check_takeover` limits the wait for a slow one that
sends heartbeats, so only that relay's rejection after 3 s ends it.

**Attempts.** None. A shorter timeout would abandon a trailing relay that is the only reachable one, and the attempt at an unreachable relay then costs
a connect timeout. A fix needs concurrent candidates.

**Fixed** by [the endpoint selector](../endpoint-selector.md). A position counts only batches with their ciphertext. A standby that is behind is replaced before it is needed, and attempts are concurrent.

**Test.** `CutOffRelayTest.movesToHealthyRelayWhileSlowOneLacksBatch` and `test_moves_to_healthy_relay_while_slow_one_lacks_batch`.
