# The only undamaged copy of a segment was recorded as lost

Fixed. Found by an independent model tester of the log.

**Symptom.** A replica crashed at the end of a segment, and both other copies were damaged. After its return, 32,980 acknowledged orders were only in a `*.unverified` file that nothing read.

**Cause.** The leader passed a damaged segment while a replica was absent, and relied on that replica to export its own copy later. But a snapshot installation sets that copy aside, and only the backfill verifies it,
which ends at the first retained segment. An absent replica without an export directory would simply have deleted its copy.

**Fix.** A loss is recorded only while every member answers, which removes a special case. A replica's report counts an undamaged unverified file as intact until its backfill has tried it.

**Failed attempt.** Counting every unverified file stopped retention for good below two lost segments, because a wiped replica's preallocated files have that suffix too.

**Found by the fix's model tester.** A partial file below a second lost segment stopped retention for good, since the backfill never reached it. It no longer counts. And `log accept-loss` still gave the segment up during that backfill; it now waits.

**Not explained.** One of four runs on real processes, on two overloaded CPUs, still lost the segment after this fix. Its logs were not kept. By reading, the history thread could list the directory in the middle of
`LogTail.reset`, before the files were set aside, which has that effect. It now takes the tail's monitor.

**Cost.** With a segment damaged on every running replica and another replica down, retention waits until that one is started or removed. `retentionPassesUnavailableSegmentWhileReplicaIsDown` asserted the opposite, and is replaced by
`retentionPassesUnavailableSegmentOnceAbsentReplicaHasAnswered`.

**Test.** `RequiredExportTest.exportsOnlyCopyThatSnapshotInstallationSetAside`, `unverifiedSegmentBelowLostOneDelaysNothing` and `operatorCannotAcceptLossThatBackfillHasNotReached`.
