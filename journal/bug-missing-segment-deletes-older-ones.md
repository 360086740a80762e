# A missing segment caused the deletion of older ones within the size limit

Found by an independent model tester of the operator's tools. It was a regression of [the fix for a raised limit](bug-raised-size-limit-blocks-backfill.md).

**Symptom.** A replica with a higher `retention_bytes` than its peers restarted without segment 2, which they had deleted. It deleted segments 0 and 1, which were intact, within its limit and the only copies.

**Cause.** Every segment below a gap that a majority had deleted counted as expired.

**Fix.** Under `retention_bytes`, that rule applies only with an `export_directory`, which receives the segments first.

**Cost.** Without an export directory the replica stays not ready, also after the outage that the earlier fix addressed: its segments are the only copies there too.

**Open.** If `retention_age` is set as well, the segments are still deleted. Replicas report one number for segments that are too old and for those deleted by size, so telling them apart needs a protocol change.
Waiting in both cases would leave a replica [not ready after every long outage](bug-not-ready-after-long-outage.md).

**Test.** `RetentionFaultTest.onlyCopiesWithinSizeLimitSurviveLossOfLaterSegment`. `onlyCopiesWithinBothLimitsSurviveLossOfLaterSegment` is expected to fail.
