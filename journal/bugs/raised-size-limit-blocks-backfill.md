# A replica that returned with a higher `retention_bytes` stayed not ready (open without an export)

Found by an independent model tester of the operator's tools.

**Symptom.** A follower was down until its peers had deleted its last segment, and started with a higher limit. It was still backfilling after 45 s, which also blocks `log replace` and its backup.

**Cause.** The backfill ends only once retention has removed the segments below its gap. Retention did that at once under `retention_age`, but by size only at the replica's own limit.

**Fix.** With an `export_directory`, those segments are exported and deleted under `retention_bytes` too, once a majority has expired the gap's last segment.

**Cost.** The replica deletes old segments that its new limit had room for. Its peers had deleted them already.

**Open.** The fix first applied without an export directory too, where it [deleted the only copies](missing-segment-deletes-older-ones.md) of segments within the limit.
Such a replica now waits. Start it with its previous limit, and raise that once it is ready.

**Limit.** If retention was turned off instead, nothing may be deleted, so the replica keeps those segments and stays not ready until it is replaced.

**Test.** `RetentionFaultTest.replicaIsReadyAfterOutageInWhichItsSizeLimitWasRaised`. `replicaWithoutExportIsReadyAfterOutageInWhichItsSizeLimitWasRaised` is expected to fail.
