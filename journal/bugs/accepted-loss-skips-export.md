# After `log accept-loss`, retention deleted older segments that no export had

Fixed. Found by an independent model tester of the disks.

**Symptom.** The only exporting replica got a new disk while one segment was damaged on the other two. After `log accept-loss`, those two deleted the intact older segments: 99,666 and 33,116 acknowledged orders in two of two runs.

**Cause.** The loss releases every older segment, and a replica without an export directory deletes what is released. The exporter's backfill cannot pass the lost segment.

**Fix.** The leader refuses the loss while a replica without an export directory has older, unexported segments that no exporter holds. The error says to restart that replica with an `export_directory`.

| Option | Verdict |
|---|---|
| The holders keep those segments | They would never reach the export, and the log would have to record their range |
| The exporter fetches them across the gap | It cannot verify a segment without its successor |
| **Refuse until an exporter holds them** | No format changes, and an exporter deletes only what it has exported |

**Limit.** The segments are released before their export, which takes one copy each. If the exporter loses its disk in that time, the other replicas still delete those that are beyond their limits.

**Test.** `RequiredExportTest.operatorCannotAcceptLossUntilExporterHoldsOlderSegments`.
