# Open: a duplicate of the leader keeps running, and can make the original exit

Found by an independent model tester of the members, in 2 of 2 runs, and in 1 run of 0.4.0.

**Symptom.** One follower lost its admin connection from the leader, and admitted a second process with the leader's name, on an empty disk at another address. The other follower refused it, but it kept running.
The leadership then moved to the first follower, whose verdict ended the original. Trading continued. When both followers restarted, a duplicate won 1 of 3 rounds, and no acknowledged order was missing.

**Cause.** `TopologySubscriber.countVerdicts` breaks a tie only with the leader's verdict, and a process asks no replica of its own name. Why the leadership moved was not traced.

**Fix.** None was attempted.

**Test.** `DuplicateLeaderTest.refusesDuplicateThatOneFollowerHasAdmitted` shows that the duplicate keeps running. No test shows the original's exit.
