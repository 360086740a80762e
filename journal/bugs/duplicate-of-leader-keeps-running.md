# A duplicate of the leader kept running, and could make the original exit

Fixed. Found by an independent model tester of the members, in 2 of 2 runs, and in 1 run of 0.4.0.

**Symptom.** One follower lost its admin connection from the leader, and admitted a second process with the leader's name, on an empty disk at another address. The other follower refused it, but it kept running.
The leadership then moved to the first follower, whose verdict ended the original. Trading continued. When both followers restarted, a duplicate won 1 of 3 rounds, and no acknowledged order was missing.

**Cause.** `TopologySubscriber.countVerdicts` breaks a tie only with the leader's verdict, and a process asks no replica of its own name. Why the leadership moved was not traced.

**Fix.** Once every reachable replica has answered, a process loses a tie unless all of them have admitted it at some time. So the duplicate exits, and the follower passes the identity back.
The logged address would not do: two hosts with copies of one cluster file announce the same.

**Cost.** If two processes start together and each is admitted by one of two replicas, both exit, and their supervisors restart them.

**Test.** `DuplicateLeaderTest.refusesDuplicateThatOneFollowerHasAdmitted`
