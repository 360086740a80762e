# A segment that no replica has undamaged blocks readiness and backups

Found by an independent model tester of the operator's tools. Two of three disks were lost, and the third had a flipped
bit in an old segment. After a forced recovery the market traded, but two replicas stayed at "backfilling history", and
`log backup` and `log replace` exited with 2.

**Cause.** The backfill runs downwards and gives up only on a segment that retention has deleted on a peer. A backup needs
every retained segment.

**Fix.** A replica cannot give up a segment by itself, because a backup or an export may have it. `log accept-loss` commits the operator's decision as part of
[logged retention](../logged-retention.md). The older segments stay on their disks, and are exported if there is an export directory and a limit.

**Failed attempt.** Commit 24a8ba9f had a command that each replica carried out alone. It was reverted, since it did not export the undamaged older segments.

**Test.** `LostSegmentTest`, and `LogOperationsTest.acceptsLossOfSegmentThatIsDamagedOnEveryReplica` on real processes. The earlier expected failure asked for readiness without an operator, which would discard history that a backup could restore.
