# A segment that no replica has undamaged blocked readiness and backups

Found by an independent model tester of the operator's tools. Two of three disks were lost, and the third had a flipped
bit in an old segment. After a forced recovery the market traded, but two replicas stayed at "backfilling history", and
`log backup` and `log replace` exited with 2.

**Cause.** The backfill runs downwards and gives up only on a segment that retention has deleted on a peer. A backup needs
every retained segment.

**Fix.** The log has no holes, so giving up a segment removes all older ones too. A replica must not decide that by itself: a backup or
an export may have the segment, or the read error may be transient. The replicas therefore still wait, and
`log abandon-segment` lets the operator accept the loss. It acts only if every replica confirms that it is trying to fetch that segment,
and it renames the files instead of deleting them.

**Cost.** It needs the operator. Replays and new backups begin after the lost segment.

**Test.** `LostSegmentTest`. It used to expect readiness without the operator, which would have removed acknowledged orders silently.
