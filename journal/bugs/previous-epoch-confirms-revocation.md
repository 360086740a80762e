# A node in the previous epoch counts as having applied a revocation

Found by an independent model reviewer of [loosened tests](../loosened-checks.md). It was reproduced with the control services of two nodes in
one process, not on separate processes.

**Symptom.** An ingress or relay runs through a restore, although the runbook stops every node, and then reaches only a minority of the
replicas. It keeps its registry and accepts a revoked token, but `firm revoke` does not name it. It follows no leader of the new epoch, so by
reading, the firm cannot trade or get new batches there.

**Cause.** A node [changes its epoch only with a majority](old-epoch-leader-is-followed.md). `FirmManager.awaitPropagation` compared only
registry versions, and a restore lowers the version.

**Fix.** `NodeHealth` carries the registry's epoch, and only a version from the leader's epoch confirms a change.

**Cost.** Each `firm` command makes one more call to the leader, and waits its whole timeout for such a node.

**Test.** `ControlServiceTest.nodeInPreviousEpochAppliesRevocationOrIsReported`.
