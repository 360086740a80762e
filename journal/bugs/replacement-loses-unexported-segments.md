# Replacing every replica lost segments that were never exported

Found by an independent model tester of the operator's tools.

**Symptom.** Three replicas with an export directory were replaced one at a time. The new hosts had a lower `retention_bytes`, or the export mount had been missing on the old ones.
Every command succeeded, but four segments with about 130,000 acknowledged orders were then neither on a replica nor in the export.

**Cause.** Retention ran during the backfill, which goes from the newest segment down. It exported and deleted the oldest segment fetched so far, and that ended the backfill.
The replica then counted as restored, so `log replace` let the last copy of the older segments go.

**Fix.** With an export directory, retention leaves the fetched segments alone until the backfill has ended: at the first segment, or where a peer has deleted, and so exported, the next one.
The tester's script passes with both triggers.

**A regression,** found by an independent model tester of the fix. If no replica had an intact copy of a segment, the backfill never ended, so retention stopped for good and the disks filled.
Retention now also continues once every peer has answered without that segment, and one has exported all below it.

**Failed attempt.** Without that last condition, another model tester lost the intact segment below a damaged one: the new replicas had a lower limit, and `log replace` then let its holder go.

**Two more stops.** Retention and export still stopped if a segment was unavailable while a replica was down, or after a forced recovery from a log with two damaged segments.
[Logged retention](../logged-retention.md) replaced all of these rules. `retentionPassesUnavailableSegmentWhileReplicaIsDown` and `retentionPassesTwoSegmentsThatNoReplicaCanSupply` test both.
The replicas still wait for an absent one if none of them has the segment at all, because that is how its only holder's outage looks.

**Rejected.** A comparison of first segments in `log replace` would refuse whenever one replica's retention is ahead of another's.

**Cost.** A new replica with an export directory needs room for all that its peers hold until its backfill has ended, whatever its own limit.

[An interrupted backfill](interrupted-backfill-loses-segments.md) had a fix of its own.

**Test.** `RetentionTest.replacementOfEveryReplicaLosesNoUnexportedSegment` and `RetentionFaultTest.retentionPassesSegmentThatNoReplicaCanSupply` and `backfillWaitsWhilePeerHasUnexportedSegmentBelowDamage`.
