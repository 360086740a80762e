# An ingress or relay that could store nothing was ready

Fixed. Found by an independent model tester of the operator's tools, and by a model's review of the code's assumptions.

**Symptom.** A node whose `data_directory` was read-only was `ready` in `status`, but kept no witness file or delivery record. Only its log said so.
`member replace` would then have removed its working predecessor.

**Cause.** Both writers log a failure and carry on, so that a disk cannot stop trading, and nothing read their state.

**Fix.** Each has a readiness condition, which `status` names and `BilbrookNodeNotReady` pages for. The node still serves. The witness file is written once at the start, and counts as failed
when a write has hung for 10 s. The delivery record's directory is tested at the start, and while it fails.

The review also found two directories whose own names were never synced: one that an installation script creates, and a relay's data directory if the
delivery record created it first. Opening a directory for writing now syncs its parent, whoever created it.

**Cost.** One more `fsync` for each directory at a start.

**Tests.** `WitnessStoreTest.fileIsCurrentOnlyAfterRecentSuccessfulSync`, `RollbackTest.clusterTradesAfterPowerLossWithUnusableIngressDisks`,
`DeliveryRecordTest.reportsUnusableDirectoryUntilItIsRepaired` and `syncsEachWriteAndNewSegmentName`.
