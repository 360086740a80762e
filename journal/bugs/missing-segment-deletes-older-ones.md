# A missing segment caused the deletion of older ones within the size limit

Found by an independent model tester of the operator's tools. It was a regression of [the fix for a raised limit](raised-size-limit-blocks-backfill.md).

**Symptom.** A replica with a higher `retention_bytes` than its peers restarted without segment 2, which they had deleted. It deleted segments 0 and 1, which were intact, within its limit and the only copies.

**Cause.** Every segment below a gap that a majority had deleted counted as expired.

**Fix.** Under `retention_bytes`, that rule applies only with an `export_directory`, which receives the segments first.

**Cost.** Without an export directory the replica stays not ready, also after the outage that the earlier fix addressed: its segments are the only copies there too.

**Test.** `RetentionFaultTest.onlyCopiesWithinSizeLimitSurviveLossOfLaterSegment`.

## With `retention_age`

**Cause.** The segments were still deleted if `retention_age` was set. A majority's deletion counted as proof of their age, although the peers may have deleted by size, or by a lower age limit.

**Fix.** Each replica also reports its age limit, and the segments that it has measured to be older, including those that it has deleted. Without an export, a segment below a gap is deleted only if
a replica with at least the same limit reports it. Waiting for the replica's own ages was rejected, because it would be [not ready after every long outage](not-ready-after-long-outage.md).

**Cost.** `StatusReport` is 16 bytes longer. Such a replica stays not ready until the segments exceed one of its limits.

**Test.** `RetentionFaultTest.onlyCopiesWithinBothLimitsSurviveLossOfLaterSegment` and `onlyCopiesBelowGapSurviveUntilTheyExceedRetentionAge`.
