# `status` hid files with other replicas

**Found** by an independent model tester of the operator's tools.

**Symptom.** After `member replace`, `status` listed no difference, although every host's file had the old replicas, from which a restore takes its voters. After a restore it listed differences between identical files.

**Cause.** A node reported its topology's members as those of its file.

**Fix.** A node reports its file. `status` compares its own file with those, and separately with the log.

**Test.** `MemberCommandTest.growsToFiveReplicasAndShrinksToThreeOthers`.

**Cost.** None.
