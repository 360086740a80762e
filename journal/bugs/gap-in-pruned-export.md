# A returning replica created a gap in a pruned export

Found by an independent model tester of the operator's tools.

**Symptom.** After the oldest segments of a shared export were removed, a replica that had been down exported some of them again. `verify` and
`orders` then reported the gap, and exited with 2.

**Cause.** The replica cannot tell a segment that was removed from one that nobody exported, and must not delete the only copy.

**Fix.** A segment that a gap would separate from the start of the export gets the suffix `.detached`, which no command reads. The export of
its successor renames it, if their checksums link. A reader that skips the segments below a gap was rejected, because it would hide real losses.

**Cost.** Detached files take space until the operator removes them. An export without any segment has no start, so its newest one must stay.

**Test.** `TruncatedSourceTest.returningReplicaCreatesNoGapInPrunedExport` and `detachedSegmentsJoinExportOnceGapIsClosed`. With real
processes, `verify` failed before the change and passed after it.
