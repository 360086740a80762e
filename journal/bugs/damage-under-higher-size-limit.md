# A replica with a higher `retention_bytes` stays not ready after damage (open without an export)

Found by an independent model tester of the operator's tools.

**Symptom.** One flipped bit in a segment that the peers had deleted left the replica not ready, which blocks `log replace` and its backup.

**Cause.** No peer can repair the segment, and a replica abandons only its oldest one. Damage made the older segments expire only under `retention_age`.

**Fix.** With an `export_directory`, they expire under `retention_bytes` too, and are exported first.

**Cost.** Segments that the limit had room for move to the export.

**Open.** Without an export directory, the same rule would [delete the only copies](missing-segment-deletes-older-ones.md), so the replica waits.
Copy the segment from a backup, or accept the loss by restarting the replica with a `retention_bytes` that the segment exceeds.
Another model tester found that two such segments also stop retention with an export, until a restart: repair takes the highest, and only the oldest can be abandoned. No fix was tried.

**Test.** `RetentionFaultTest.replicaWithHigherLimitIsReadyAfterDamage`. `replicaWithHigherLimitAndNoExportIsReadyAfterDamage` and `replicaWithHigherLimitIsReadyAfterLossOfTwoSegments` are expected to fail.
