# A spare never took over from a voter with a hung disk

Fixed. One independent model tester of the log saw it by reading, and another showed it on real processes.

**Symptom.** A follower's file system was frozen, and the leader was killed 20 s later. With two healthy disks, one of them the spare's, nothing traded.

**Cause.** Only silence demoted a voter, and the consensus thread of a replica with a hung disk still answers.

**Fix.** While a spare is ready, a voter that has reported a stall for 2.5 s counts as silent. Without a spare it stays a voter, since [a demoted replica cannot replace a failed one](suspended-replica-in-majority.md).

**Test.** `MembershipTest.spareReplacesVoterWithHungDisk`.
