# Open: commits stop while a follower that has just restarted is needed

Found by a model that [measured the commit](../leader-commit-cost.md#what-stands-in-the-way) at the peak rate, on a machine that also ran builds.

**Symptom.** The leader was paused 4 s after a follower's restart. Commits then stopped for 0.8 and 1.2 s, in two of two runs.
A run of `faults.toml` on a busy machine had an outage of 18 s after a replica's restart. It was not traced, and may have the same cause.

**Cause.** A replica's log accepts four segments, or 128 MiB, beyond its own last snapshot (`LogTail.getLimit`), and only its sequencer thread takes snapshots. So a follower confirms only as fast as it applies, although a commit needs only its disk.
In the traced run that follower was not ready yet, and shared four CPUs with its compilers and the warm-up. It applied under half of the peak rate.

**Fix.** None was attempted. The follower would have to confirm records that have left its memory, and apply them from its disk.

**Test.** `OpenLogBugsTest.commitsDoNotWaitForApplicationOfRestartedFollower` is an expected failure. Computing takes no virtual time, so it stalls the follower's application: 62 of about 500 proposals commit. Without the stall it passes.
