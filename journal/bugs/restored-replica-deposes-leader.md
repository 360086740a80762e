# A replica that was restored from a backup deposed the leader

Found by an independent model tester of the log, by reading, and reproduced in the simulation.

**Symptom.** One replica was restored with `log restore` and joined a running cluster. That caused one election; nothing was
lost.

**Cause.** `LogLoader` raised a restored log's term at its first start, in case it began a new epoch.

**Fix.** `Recovery` raises the term instead, when the replica recovers without a leader in an epoch that is being restored.
Only that can begin the epoch: a leader that admits the replica already has its term. The fix has no cost.

**Test.** `ElectionLivenessTest.replicaRestoredFromBackupDeposesNobody`.
