# After a repeated restore, `kept_sequence` covered a lost order

Found by an independent model tester of the operator's tools. It restored a backup, extended that backup, and restored it again before `halt`.
`kept_sequence` rose from 1,142 to 1,143, the number of a lost order.

**Cause.** `RestorePoint.findCurrent` took the end of the log, which included a session end from after the first restore. The feed had
not opened, so no firm knew that record.

**Fix.** If the previous restore point's epoch has no `halt` or `resume`, the new epoch inherits its sequence number. The same holds for a forced recovery.

**Cost.** None. No stored format changes.

**Test.** `RestorePointTest` and `RolledBackLogTest.secondRecoveryBeforeHaltExcludesOrdersAfterRollback`. `RestorePointTest` and
`secondRecoveryIgnoresCommitsOfFirstEpoch` expected the end of the log without a `halt`, which was this bug. They now halt first, and expect the same values.
