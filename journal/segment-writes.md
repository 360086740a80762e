# How segments are written

## Problem

The write is about three quarters of a commit. The test machine's virtual disk has a write-back
cache and no FUA, so each synchronous write is a write and a flush, and three replicas queue on it.

## Options

A C program with three writers, 48 KB each every 0.5 ms, `O_DIRECT | O_DSYNC`. The figures are the
time until two of the three have finished, in microseconds, on the shared 32-core machine.

First, the duration of single writes, one run each:

| File | p50 | p99 |
|---|---|---|
| Growing | 819 | 2486 |
| `fallocate` | 618 | 1635 |
| Filled with zeros in the background, 1 MiB writes, unpaced | 578 | 2890 |
| The same through the page cache | 733 | 2169 |
| Filled before the run (the floor, and what a recycled file gives) | 448 | 1558 |

The wrong conclusion was that filling in the background is worse than `fallocate`, and the first
version only allocated. The tail came from the burst: three fills of 32 MiB at once occupy the disk
for a tenth of the time. Then from the scheduled time, with group commit, two runs each:

| File | p50 | p99 |
|---|---|---|
| `fallocate` | 537, 573 | 2665, 1171 |
| Filled in paced 128 KiB steps | 439, 394 | 1128, 922 |
| Filled in 64 KiB steps right after the writer's own write | 448, 381 | 1002, 1194 |
| Filled before the run | 393, 390 | 865, 938 |

Timing each step after a write gained nothing over plain pacing. Half as many writes of twice the
size were slower, not faster (p50 640 and 644 allocated, 496 and 514 paced), against our guess that
the queue of flushes dominated.

## Choice

Fill in 256 KiB steps every 1.5 ms, about 170 MB/s. Filling doubles the bytes written, so when the
log grows faster than that, files are only allocated. Retention recycles a deleted segment's file,
which needs no filling; stale records in it carry other positions and are ignored.

Reads use `O_DIRECT` too, so that nothing depends on the page cache agreeing with direct writes.

## In the real log

`CommitBenchmark` (see consensus-engine.md) on an 8-core virtual machine, alternating, three runs:

| Microseconds | p50 | p99 |
|---|---|---|
| Allocated only | 804, 594, 578 | 2447, 1912, 1930 |
| Paced filling | 2431, 362, 412 | 8095, 1467, 2115 |
| Paced filling, consensus thread blocking instead of polling | 697, 750, 715 | 3837, 3655, 3425 |

Filling gains about 0.2 ms at the median and nothing certain at p99. We have no explanation for its
first run; that machine had such runs with either version. Polling gains 0.3 ms for half a core on
each replica. At 500 MB/s on each of three replicas, two runs had p50 1.8 and 1.6 ms, and p99 263
and 6.5 ms: one disk holds that rate, with little to spare.

## Under the full load

With 2 million orders a second on the whole machine, and other work besides (load average 51 to 65),
a commit took 1.5 to 2.1 ms at the median. Timestamps inside the leader, over four intervals of 4 s:

| From the append, microseconds | p50 | p90 | p99 |
|---|---|---|---|
| The writer starts | 37 to 83 | 1407 to 1951 | 4159 to 4767 |
| One write, 160 to 360 KB (its own duration) | 509 to 831 | 1791 to 2527 | 5119 to 5439 |
| Sent to the first follower | 186 to 234 | 655 to 1423 | 2735 to 3951 |
| Sent to the second | 299 to 429 | 955 to 1663 | 3007 to 4415 |
| Committed | 1511 to 2127 | 4223 to 4447 | 7199 to 8575 |

Batches were four times the size of the benchmark's, and every step has a tail of one scheduler
slice: threads wait for a core. So the writer now asks for a 0.1 ms slice (`sched_setattr`), which
lets it preempt when it wakes. With six busy loops on the 8-core machine, 1,000 entries a second of
100 KB, alternating:

| Microseconds | p50 | p99 |
|---|---|---|
| Default slice | 2983, 3491, 1204 | 24079, 20911, 38559 |
| Short slice | 1571, 1524, 903 | 18143, 20639, 19279 |

## Snapshots written in 8 KiB synchronous steps

After a full restart at the peak rate, a backlog of 10 million orders drained at about 0.5 million a second, with stalls
of 0.4 to 2.6 s. The first guess was TCP, because the ingresses' sockets were in the persist state; but those were full
only because the leader had stopped reading. Sampling kernel stacks showed the maintenance thread always in a small
synchronous write, while the disk took about 30 MB/s and the commit index stood still.

`Files.write` writes 8 KiB at a time, and the snapshot file was opened with `DSYNC`, so each step waited for the disk. A
snapshot holds the unconfirmed outcomes and presumably grows with a backlog, and the in-memory tail cannot advance until
the snapshot is stored. The file is now written and then forced once. One run each, on a busy machine:

| | Drain, orders a second | Longest outage after the restart | Commit p99 |
|---|---|---|---|
| `DSYNC` | 0 to 1.6 million | 6.5 s | 325 ms |
| One `force` | 1.1 to 2.0 million | 0.24 s | 58 ms |

## The commit's tail at the peak rate

Commit p99 was 4 to 6 ms. A block trace showed the virtual disk to serve one request at a time, with zero
filling in bursts ahead of the writers' requests, and an inode write in 37% of the synchronous writes. So the
floor is not the bare write. The C program above, 52 KiB every 0.5 ms from each of three writers, two runs:

| File | p50 | p99 |
|---|---|---|
| Filled before the run | 460, 470 | 1697, 1076 |
| Filled evenly in 256 KiB steps | 637, 524 | 2655, 1841 |
| Filled evenly in 64 KiB steps | 777, 699 | 2306, 2643 |
| `fallocate` | 919, 540 | 2333, 2408 |
| `fallocate`, 156 KiB (6 million orders a second) | 2050, 1847 | 5130, 5093 |

Then `peak.toml`, 4 s, one run each, with timestamps inside the three replicas. Microseconds, p50 / p99:

| | One write | A write that starts a segment, p50 | Append to applied |
|---|---|---|---|
| Before (host steal 1.3%) | 557 / 3861 | 3509 | 1271 / 6309 |
| No directory sync when a prepared segment starts; no filling (0.1%) | 555 / 2362 | 2415 | 1083 / 3829 |
| The same, but filling at the log's own pace (0.3%) | 432 / 2378 | 2038 | 843 / 3816 |
| With [pinning](cpu-pinning.md), consensus threads included (0.1%) | 348 / 1247 | 988 | 631 / 2128 |
| The same, but followers block instead of polling (0.1%) | 349 / 1389 | 1005 | 715 / 2476 |

With pinning that left out the consensus threads, commit p99 was 4.4 ms: three polling threads shared the
unclaimed CPUs with the writers. Blocking followers save 1.3 cores, and were not kept.

The commit is now at this disk's floor for three replicas. Waking the writer takes 26 µs (p99 174), and
reaching a follower 74 µs (p99 181). Not tried: flushing the device through another, clean file to avoid
the inode write, because it is durable only on some file systems; and reusing snapshot files, whose deletion
costs a discard of about 1 ms on this mount.
