# A node in the previous epoch counts as having applied a revocation

Found by an independent model reviewer of [loosened tests](loosened-checks.md). It was reproduced with the control services of two nodes in
one process, not on separate processes. It is open.

**Symptom.** An ingress or relay runs through a restore, although the runbook stops every node, and then reaches only a minority of the
replicas. It keeps its registry and accepts a revoked token, but `firm revoke` does not name it. It follows no leader of the new epoch, so by
reading, the firm cannot trade or get new batches there.

**Cause.** A node [changes its epoch only with a majority](bug-old-epoch-leader-is-followed.md). `FirmManager.awaitPropagation` compares only
registry versions, and a restore lowers the version.

**Fix.** None was tried. `NodeHealth` would have to carry the registry's epoch, for a comparison with the leader's. Restart such a node.

**Test.** `ControlServiceTest.nodeInPreviousEpochAppliesRevocationOrIsReported` is expected to fail.
