# One damaged copy of a segment caused the loss of its two intact copies

Found by an independent model tester of [the fix for interrupted backfills](interrupted-backfill-loses-segments.md).

**Symptom.** A replica with one flipped bit in segment 1 returned from an outage with a lower `retention_bytes`. Its peers were then replaced, and a restart interrupted one backfill.
Every command succeeded, but segment 1 was neither on a replica nor in the export.

**Cause.** Retention abandoned a damaged segment below a gap at once, which raised the replica's first retained number without an export.
Peers treat that number as proof of export, both in retention and where a backfill ends.

**Fix.** The replica abandons the segment only once a peer has deleted it. Otherwise it waits until the backfill has filled the gap, and then repairs and exports the segment.

**Cost.** The replica deletes nothing meanwhile, so it needs room for all that its peers hold. It reads the damaged segment again every 5 s.

**Limit.** By reading, the number of a peer without an `export_directory` also counts as proof, so set that on every replica.

**Test.** `RetentionFaultTest.damagedSegmentBelowGapIsRepairedAndExported`.
