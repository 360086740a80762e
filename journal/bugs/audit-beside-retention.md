# `verify` and `orders` reported a healthy log as damaged beside retention

Found by an independent model tester of the operator's tools.

**Symptom.** On a ready replica that wrote 20 MB/s with 192 MiB of retention, 7 of 12 runs ended with "segment is missing".

**Cause.** A command fixes its range once and starts at the oldest segment, which retention deletes next. The reader took that for damage.

**Fix.** Retention stores its first segment before it deletes one, so the reader can tell the two apart. `verify`, `explain` and `orders` then
start again, up to ten times.

`orders` cannot start again once it has printed rows, and still failed in 3 of 6 runs. It now opens the oldest segments first. A descriptor
alone would not keep the data, because retention recycles the file, so it takes a shared lock, and retention unlinks a locked file instead.
With its output blocked until retention had deleted its whole range, it printed all 167,429 orders; before, it failed after 95.
Hard links were rejected because they outlive a killed command, and a temporary CSV file because it is larger than the log.

**Cost.** `verify` prints its range with its result, and no longer before it. Deleted segments take disk space until `orders` ends.
A blocked reader must not fill a replica's disk, so it keeps at most 16 GiB and a quarter of the free space, and fails as before
if retention overtakes it beyond that.

**Test.** `IncompleteSourceTest.readsRetainedHistoryIfRetentionDeletesOldestSegmentMeanwhile` and
`searchReturnsEveryOutcomeIfRetentionRecyclesSegmentMeanwhile`
