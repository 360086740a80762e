# After a change of the replicas, a receipt did not reveal the previous epoch

Fixed. Found by an independent model tester of the log.

**Symptom.** The disks were copied, a backup was restored, and a spare was added or a replica moved. After the copies were put back, the gateway's receipt stopped nothing, and over 300 orders were gone.

**Cause.** A receipt named its cluster by a hash of the replicas' addresses in the cluster file, so after any change it counted as that of a drill.

**Fix.** The log holds a [site](../cluster-sites.md) that survives such changes.

**Cost.** 8 bytes in each leadership's first entry, and two small files beside a witness's lineages.

**Tests.** `ChangedClusterRollbackTest.receiptRevealsPreviousEpochAfterReplicaHasMoved` and `witnessRevealsPreviousEpochAfterRestoreOfBackupFromBeforeMove`.
