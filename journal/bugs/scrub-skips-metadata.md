# The scrub missed damaged metadata and deleted snapshots

Found by an independent model tester of the operator's tools.

**Symptom.** After one flipped bit in a trading replica's `metadata`, `log backup` still failed after `log scrub`.

**Cause.** The scrub read only segments and existing snapshots. Only a new term or the probe of an idle disk rewrote the metadata.

**Fix.** Each scrub rewrites the metadata and the retention file from memory, and stores the latest snapshot if no file holds it.

**Cost.** Two small synchronous writes a day, one of which delays the log's writer.

**Tests.** `ScrubTest.scrubReplacesDamagedFileWhileTrading` and `scrubReplacesDeletedSnapshots`
