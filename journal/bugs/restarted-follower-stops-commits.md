# Commits stopped while a follower that had just restarted was needed

Fixed. Found by a model that [measured the commit](../leader-commit-cost.md#what-stands-in-the-way) at the peak rate, on a machine that also ran builds.

**Symptom.** The leader was paused 4 s after a follower's restart. Commits then stopped for 0.8 and 1.2 s, in two of two runs.
A run of `faults.toml` on a busy machine had an outage of 18 s after a replica's restart. It was not traced, and may have the same cause.

**Cause.** A replica's log accepts four segments, or 128 MiB, beyond its own last snapshot (`LogTail.getLimit`), and only its sequencer thread took snapshots. So a follower confirmed only as fast as it applied, although a commit needs only its disk.
In the traced run that follower was not ready yet, and shared four CPUs with its compilers and the warm-up. It applied under half of the peak rate.

**Fix.** A follower reports the segment of its latest snapshot. Once it has confirmed records beyond a snapshot of the leader that is two segments later, the leader sends that one (`AdoptSnapshot`).
The follower stores it like its own, keeps every record, and frees the memory below it. Its sequencer restores the snapshot in place of the records that it has not applied.
The delivery pins the segment of the record that it is reading, so the consensus thread never waits for the sequencer.

| Option | Verdict |
|---|---|
| Confirm records that have left the memory, and apply them from the disk | The log would reach more than four segments beyond its snapshot. The loader of 0.4.0 would drop the confirmed records there after a downgrade, the follower could not serve them to a peer, and a start would read an unbounded log |
| A larger tail | Only postpones the stop, by about 0.4 s for each 32 MiB at the peak rate |
| Install the leader's snapshot, as for a follower that is too far behind | That discards confirmed records, which the backfill must fetch again |
| Send only the leader's latest snapshot | The tail of a follower that catches up can fill before its log reaches that segment. So the leader keeps its last five |
| **Adopt the leader's snapshot** | No stored format changes, and the tail still holds everything after the snapshot |

**Cost.** 8 bytes in each confirmation, up to four more snapshots in each replica's memory, and one snapshot on the link for every two segments while a follower lags. A replica of 0.4.0 neither sends nor gets one.
A sequencer that hangs within one entry still stops its replica's confirmations after four segments.

**Tests.** `SlowApplicationTest` stalls the follower's application, since computing takes no virtual time. Before the fix, 62 of about 500 proposals committed. `AdoptedSnapshotTest` checks the pin, and `followerAdoptsSnapshotsOfOver32MiB` a leader that keeps only its latest snapshot.
