# `log restore` refused or shortened backups of 0.1.0

Found by an independent model tester of the operator's tools.

**Symptom.** It refused a backup that was extended across a gap, and silently dropped the last acknowledged order of another.

**Cause.** Expired segments counted as a gap. Such a backup stores no end, and its last entries counted as uncommitted.

**Fix.** Expired segments are ignored. The last entries are restored, as 0.1.0 does, and `orders` and `verify` report them as
in doubt.

**Test.** `TruncatedSourceTest.restoresBackupWithExpiredSegmentsBelowGap`, and `IncompleteSourceTest`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
