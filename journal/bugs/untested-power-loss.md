# Power loss had no test on real processes

Found in a review of this journal. After power losses on 0.1.0, [two disks failed `verify`](../acceptance-check.md) and were
not examined. Later versions lost unsynced writes only on the simulated disk, which bypasses `FileDisk` and its syncs.

**Test.** `PowerLossTest` preloads a library into real replicas that records only what they sync: files' content, and the
directory's entries. Under load it tears a synchronous write or fails all writes with `ENOSPC`, and then replaces each log
with the recorded part. Every acknowledged order must be in the feed, and every disk must pass `verify`.

**Result.** It found no defect. The two disks of 0.1.0 no longer exist, so their cause remains inferred.

**Cost.** The test needs a C compiler, and is skipped without one.
