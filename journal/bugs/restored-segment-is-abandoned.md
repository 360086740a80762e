# A segment that was restored from a backup was rejected and not exported

Found by an independent model tester of the operator's tools.

**Symptom.** The operator copied two damaged segments back from a backup. In one of five runs the replica renamed the lower, intact one to `*.rejected`, and `verify` refused the export.

**Cause.** The peers skipped the segment while its holder still listed it as damaged. The holder then saw that they had deleted it, and abandoned it without reading the file.

**Fix.** A replica reads and verifies its own file immediately before it abandons a segment.

**Cost.** One unpaced read of a segment on the history thread.

**Test.** `RetentionFaultTest.segmentThatIsRestoredDuringFetchIsExported`.
