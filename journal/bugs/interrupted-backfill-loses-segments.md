# An interrupted backfill skipped segments that were never exported

Found by a model that read [the fix for replaced replicas](replacement-loses-unexported-segments.md), and reproduced in simulation.

**Symptom.** Three replicas with unexported segments were replaced in turn. Each new one stopped during its backfill, for so long that it installed a second snapshot.
Each then counted as restored, and the first 54 segments were neither on a replica nor in the export.

**Cause.** The second snapshot leaves the fetched segments between two gaps. Retention waited only for segments above every gap, so it exported and deleted these.
A deletion discards everything below it, which ended the backfill there.

**Fix.** With an export directory, a segment below a gap stays until all below it are known to be exported, by this replica or by a peer, or until the gap is filled.

**Rejected.** Waiting without regard to the peers never ends once they have deleted a segment of the gap.

**Cost.** Such a replica needs room for all that its peers hold, as one without an interruption does.

**Test.** `RetentionTest.replacementOfEveryReplicaLosesNoUnexportedSegment` fails without the fix, and with the rejected one.
