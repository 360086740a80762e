# A segment that no replica has undamaged blocks readiness and backups (open)

Found by an independent model tester of the operator's tools. Two of three disks were lost, and the third had a flipped
bit in an old segment. After a forced recovery the market traded, but two replicas stayed at "backfilling history", and
`log backup` and `log replace` exited with 2.

**Cause.** The backfill runs downwards and gives up only on a segment that retention has deleted on a peer. A backup needs
every retained segment.

**Why it is open.** The log has no holes, so giving up a segment discards all older ones too. A replica
cannot decide that by itself: a backup or an export may have the segment. It needs a command by which the operator accepts
the loss. Commit 24a8ba9f has one, with which readiness, backup and `verify` passed on real processes. It was reverted: it is a new
feature and a further exception to the promise of durability, and it does not export the undamaged older segments. Copy the segment from a backup or an export into the surviving log.

**Test.** `LostSegmentTest.replicasBecomeReady`, an expected failure.
