# `verify` and `orders` reported a healthy log as damaged beside retention

Found by an independent model tester of the operator's tools.

**Symptom.** On a ready replica that wrote 20 MB/s with 192 MiB of retention, 7 of 12 runs ended with "segment is missing".

**Cause.** A command fixes its range once and starts at the oldest segment, which retention deletes next. The reader took that for damage.

**Fix.** Retention stores its first segment before it deletes one, so the reader can tell the two apart. `verify`, `explain` and `orders` then
start again, up to ten times. An open descriptor would not keep the data, because retention recycles the file.

**What remains.** Once `orders` has printed rows, the deleted ones would be a gap in its output. It then exits with 2 and names retention.
In the tester's case on an overloaded host, `verify` now passed 6 of 6 runs, and `orders` without a time range ended that way in 3 of 6.

**Cost.** `verify` prints its range with its result, and no longer before it.

**Test.** `IncompleteSourceTest.readsRetainedHistoryIfRetentionDeletesOldestSegmentMeanwhile`
