# The leader's cost from a finished batch on

## Problem

The sequencer thread carried 1.6 million orders a second from 2,000 gateways. This file covers what that thread does besides the merge: appending, applying, snapshots, outcomes
and its sockets. It also covers the commit.

All figures are from virtual machines with 32 AMD EPYC vCPUs. *Quiet* means that the machine ran nothing else. *Shared* means a single run on a machine that also ran builds.
Real runs are shortened scenarios with `--set log.retention_bytes=1GiB --allow-overload`.

## Where the time went

Percent of the saturated sequencer thread, from one profile each. The merge was rewritten between the first two columns.

| | 2,000 gateways, 1.6M/s, before (shared) | 600 gateways, 5.3M/s, without read-ahead (quiet) | 600 gateways, 5.6M/s, with it (shared) |
|---|---|---|---|
| Fragments and merge | 70 | 54 | 73 |
| Reading sockets and decrypting | 7 | 19 | 0, and 28 on the reader |
| Unpacking outcomes | 3.0 | 3.6 | 4.2 |
| Storing them | 3.7 | 1.1 | 1.4 |
| Dividing them among the workers | 1.3 | 0.8 | 0.8 |
| Encrypting and sending them | 2.1 | 3.5 | 3.7 |
| Snapshots | 2.7 | 1.1 | 1.4 |
| The log's copy, checksum and wake-up; the hash; the release thread's copy | 3 | 8.4 | 6.7 |

In the first column, outcomes cost about 400 ns for each gateway in each batch. In the second, the release and consensus threads computed for 41% and 45% of a core, and the
writer for 7%, so they have about twice the sequencer's capacity.

## Changes

`bin/leader-benchmark` on a quiet machine, in ns of the thread's CPU time for each order. It has no sockets, so it does not show the read-ahead. The three builds differ only in these changes, and
ran at the same time on separate CPUs. Every run is listed.

| | `2000 2e6 3.5` | `600 2e6 1` | `600 1e7 0` |
|---|---|---|---|
| Before | 200, 181, 181 | 178, 175, 177 | 138, 131, 122 |
| 1. Outcomes | 155, 156, 154 | 178, 141, 147 | 135, 117, 111 |
| 2. One hash, and a reused snapshot buffer | 156, 144, 148 | 158, 149, 148 | 147, 110, 110 |

**1. Outcomes: 27, 30 and 14 ns at the median.** A block was unpacked through linked lists, read up to five times through the `DirectBuffer` interface, and charged to an object for
each gateway. Now the records are scattered directly into their blocks, each step reads a block once from an array, and the quota is in flat arrays. The store drops confirmed blocks
from the head of its queue in one pass, and files one block for 128 added ones instead of 32, because filing touches five cold objects. Followers gain as much.

**2. One hash: at most 6 ns, which is within the runs' spread.** The profiles put it at 2 to 4 ns. The leader also tells the release thread of a commit before it applies the outcomes, which no key depends on.
The whole step took 55 µs a batch at the peak rate after change 1, so that is the most that this order saves.

**3. Read-ahead.** In a backlog a second thread reads and decrypts the workers' connections. In the third profile it spent 50 ns an order, and the sequencer no longer read a socket.
That is one run on the shared machine: there are no alternating runs of this change, and no run with it under steal time. Without it, a quiet machine acknowledged 5.0 and 5.3 million orders a second
of 7 and 10 million, and 3.4 of 4 million while real-time threads took a fifth of every CPU. Removing the call of `enableReadAhead` in `ReplicaService` gives that baseline.

| Option | Verdict |
|---|---|
| A polling thread that owns the sockets | Not built. Every order would cross one more thread at every load, which needs its own CPU, and whose stalls look like silent ingresses |
| **A second thread that reads only a backlog** | Chosen. A read of 64 KiB or a pause starts it. The sequencer reads by itself whenever no chunk is ready, and defers a write while the reader has the TLS engine. It waits only when it has no input from a connection whose read has taken 10 ms. This is below `Network`, so the simulation runs the same logic |
| Decrypting into another array | Not built. The JDK's TLS decrypts in place, which excludes its fused AES-GCM: 0.38 against 0.16 ns a byte for 16 KiB (shared). It would need a security provider of our own, for 5% of the thread |
| Applying entries on a second thread | Not built. It is 9% of the thread, and logons, the quota and resends read that state |

**4. The log's monitor** is no longer held during a record's copy and checksum, on the leader or a follower. A second lock orders the appends, and the consensus thread takes it on the leader only for markers and truncation.
`ConcurrentAppendTest` shows this. Its gain under steal time was not measured separately.

**5. The release thread's queue** [applies backpressure, and pools its buffers](bugs/key-lost-in-release-queue.md).

## What did not help

- **Masks instead of branches in the quota.** Its share of the profile did not fall. The cost is probably cache misses, because blocks arrive in no order of gateway ids.
- **Writes of 4 MiB instead of 1 MiB.** Three synchronous writers got 978 and 1,097 MB/s each, against 1,051 and 1,218 (quiet). 10 million orders a second need 390.
- **More entries in flight** were not needed once a backlog filled its batches. With commits of 300 ms at a million orders a second, the lag was 850 ms after 2.5 s, and now stays below 600
  (`SequencerTest`, in virtual time). The log's limit of 16 MiB then binds: 215 ms at the peak rate. We kept it. The long commits on real hosts were queues on a saturated link, which a larger window only lengthens.

## The commit

Timestamps inside the three replicas during 13 s of `peak.toml`, with batches of 1 ms (shared). Times are p50 / p90 / p99 in µs.

| Step | |
|---|---|
| Append until the first follower has the entry | 195 / 288 / 659 |
| Until its writer starts | 17 / 113 / 613 |
| One write | 377 / 595 / 1,430 |
| Append until the commit | 671 / 1,058 / 2,467 |
| Commit until the sequencer takes it | 3 / 214 / 605 |
| Applying it | 55 / 79 / 127 |
| Applying a segment's first entry, with the snapshot: one entry in 400 | 886 / 1,588 / 1,925 |

We guessed that the tail was the start of a segment. It is not: a commit's p99 was 1.5 to 5.4 ms in every sixteenth of a segment, and 1.9 to 3.9 ms in the seconds without zero filling.
Of 35 stalls in which a write took over 2.5 ms, 21 held all three writers at once.

The check that a segment's file was not replaced costs about 50 µs a commit: three writers in a C program had a p50 of 419 and 401 µs without a `stat` after each write, and 472 and 447 with it (quiet). Probably the kernel then
gives the next write a new timestamp, and writes the inode. A `statx` for the inode number alone should avoid that, and was not tried.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The merge's cache misses | Fragments and merge are 73% of the thread, or 130 ns an order in a real run. Everything in this file is 40 ns, so 10 million a second would be out of reach even without it |
| The leader's link | It sends 130 bytes an order, which is 260 MB/s at the peak, and was saturated at 217 and 252 MB/s in two runs of [the full job](full-job.md), with commits of 137 and 139 ms at p50. A follower that forwards the log to the other would save 39 bytes. It would cost a hop and the choice of the faster follower, and needs a change of the protocol and its model. It is not built |
| One disk for three replicas | Half of the commit at p50, and most of its tail. Alone on a quiet machine, three writers of 80 KiB a millisecond took 0.45 / 0.6 ms, so the tail is not this disk's floor. We did not separate the host's stalls from those that the witness files and snapshots cause |
| A follower that has just started | Its log accepts 128 MiB beyond its own last snapshot, so it confirms only as fast as its sequencer thread applies. In two of two runs the leader was paused 4 s after a follower's restart, and commits then stopped for 0.8 and 1.2 s. In the traced one, that follower was not ready yet, and shared four CPUs with its compilers and the warm-up. It applied under half of the peak rate. [Since fixed](bugs/restarted-follower-stops-commits.md) |
