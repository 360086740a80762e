# Commands took the members from the cluster file

**Found** by an independent model tester of the operator's tools.

**Symptom.** While a moved replica led, `halt` and `firm revoke` found no leader. New credentials had a moved ingress's old address. `status` exited with 0, and `firm revoke` did not warn, while a member that the file lacked was paused. By reading, `upgrade finalize` skipped members that had never started.

**Cause.** `AdminClient`, `FirmManager`, `LogOperations` and `status` each read the list of nodes from the file.

**Fix.** They use `ClusterResolver`; see [one resolver](../address-resolver.md). `upgrade finalize` counts every member, and `member remove` works with a file that lacks the successor.

**Test.** `MovedNodeTest.replicasFindEachOtherWithoutLeaderAndCommandsFollowThem`, `MemberCommandTest.completesInterruptedCommandsAndRefusesUnsafeOnes`.

**Cost.** `status` and the `log` commands make one more round trip. Without a leader, a silent replica delays them by its timeout of 2 to 5 s.
