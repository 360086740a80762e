# The steps after a restore could not be completed

**Found** by an independent model tester of the operator's tools.

**Symptom.** `member list` did not name a replica that was removed since the backup, and `member remove` could not retire it again. A replica started on an interrupted restore as if its disk were lost, and `status` then advised a forced recovery.

**Cause.** Both commands knew only the log and the cluster file. The start did not read the marker of an incomplete copy.

**Fix.** The commands also know the names in `certificates/`, and `remove` retires a name that is no member. The replica exits, and names the command to repeat.

**Test.** `MemberCommandTest.completesInterruptedCommandsAndRefusesUnsafeOnes`, `LogCopyFaultTest.replicaDoesNotStartOnInterruptedRestore`.

**Cost.** None.
