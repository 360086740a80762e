# A replica that returned with a higher `retention_bytes` stayed not ready

Found by an independent model tester of the operator's tools.

**Symptom.** A follower was down until its peers had deleted its last segment, and started with a higher limit. It was still backfilling after 45 s, which also blocks `log replace` and its backup.

**Cause.** The backfill ends only once retention has removed the segments below its gap. Retention did that at once under `retention_age`, but by size only at the replica's own limit.

**Fix.** With an `export_directory`, those segments are exported and deleted under `retention_bytes` too, once a majority has expired the gap's last segment.

**Cost.** The replica deletes old segments that its new limit had room for. Its peers had deleted them already.

**Without an export.** The fix first applied there too, where it [deleted the only copies](missing-segment-deletes-older-ones.md) of segments within the limit.
With [logged retention](../logged-retention.md), the backfill ends at the first retained segment, and the older ones stay on disk.

**Test.** `RetentionFaultTest.replicaIsReadyAfterOutageInWhichItsSizeLimitWasRaised` and `replicaWithoutExportIsReadyAfterOutageInWhichItsSizeLimitWasRaised`.
