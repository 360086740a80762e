# Recovering without hurting trading

## Problem

In `faults.toml`, latency p99 outside the fault windows was 60 to 300 ms, against about 10 ms without faults, and a new
leader needed over two seconds to work off a backlog of 0.3 s. We suspected the shared disk: snapshots, backfill and
zero filling.

All figures are single runs at 2 million orders a second on the 32-core machine, with scenarios cut down to one to four
faults and a warm-up of 4 s. Host steal was under 2.5% of the cores. Another program used part of one CPU in some runs.

## Where the time went

A script sampled the disk's counters, and every thread's running and waiting time, twice a second.

- **Not the disk.** Backfill adds 120 MB/s of reads and of writes to about 650 MB/s of writes. A write still took 0.2 to
  0.5 ms, and seconds with backfill but without compilation had a p99 of 8 to 13 ms on a quiet host.
- **A starting JVM ignored the CPU claims** for 2.5 s, because its pinner started after its services. Its compilers used
  up to seven cores, anywhere. The pinned threads of other nodes then waited, gave up their CPUs, and slept between polls.
- **A new leader was deoptimized.** The warm-up had compiled its code, but C2 leaves out the branches that have not run.
  It then spent about 8 s of CPU compiling the same methods again.
- **A new leader was not pinned for half a second,** and shared its CPUs with those compilers.

## Changes

Each row includes those above it. Drain is the time from a leader's kill until latency is normal again.

| Change | p99 outside the windows, ms | Drain, s | Outage after a kill / a pause, ms |
|---|---|---|---|
| None | 60 | 2.9 | 391 / 383 |
| The pinner starts before the services | 21 | 2.5 | 278 / 405 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` (later removed) | 36 | 0.86 | 293 / not run |
| No type speculation, four compiler threads, [a shorter timeout](election-timing.md), and huge pages (later removed) | 66 (at most 32 in each second, except while the other program had the leader's CPU) | 0.93 | 266 / 255 |
| The pinner runs every 40 ms; the warm-up has its own thread; starvation suspends pinning | 35 | 0.67 | 211 / 218 |
| Threads on standby are not pinned | 23 | under 1 | 204 / not run |

A pinned thread now keeps its CPU for 600 ms without work, since an outage would otherwise unpin everything.

## What went wrong

**Idle priority for the compilers.** With `SCHED_IDLE` they would never delay anybody. But in a cold cluster each got a
twentieth of a core, the pinned threads stayed in slow code, and 77% of all orders were refused. The shared CPUs are
what a cold cluster lacks, so nothing may be taken from the compilers.

**Faster pinning alone** had the same effect: 1.4 million orders were refused in warm-up, while about 35 compiler threads
shared three cores and up to ten pinned CPUs were idle. A process now suspends its pinning for a second when at least two
of its other threads wait on average, and they wait over four times as long as they run. The next run refused 180. With a
ratio of six, one run refused 663,000.

**A full restart** became slower (3.9 s), because three confined replicas waited only 2.5 times as long as they ran, which
one restart also reaches. They now use every CPU for 4 s after they have recovered without a leader: 2.8 and 2.3 s.

**The warm-up on the model thread** kept a restarted replica from preparing the logged model. When it was elected 5 s after
its start, it spent 146 ms on that before it led.

**Skipping zero filling while the writer is behind** did not speed up the drain after a full restart (2.6 and 2.7 million
orders a second, against 2.2 and 2.8), and was removed.

## The trap limits were removed again

Code that contains every branch could be slower. `peak.toml` for 8 s with a surge in the last 3 s, alternating:

| | Host steal, cores | Merge p50, µs | Latency p50, ms | Latency p99, ms |
|---|---|---|---|---|
| The JVM's defaults | 0.20, 0.54, 0.35 | 153, 138, 190 | 6.0, 7.7, 7.0 | 16, 30, 14 |
| Limits of 0, no type speculation | 0.33, 0.79, 0.40 | 201, 194, 175 | 7.2, 10.3, 6.4 | 25, 48, 19 |

The merge seems to be about a quarter slower. Latency was worse too, but so was the steal in each pair.

Meanwhile faster pinning had taken over most of their gain, since a deoptimized leader with CPUs of its own is fast
enough. Runs with under 0.1 cores of steal:

| | Outage after a kill, ms | After a pause, ms | Median latency in the second after the kill, ms |
|---|---|---|---|
| The JVM's defaults | 225, 193, 210 | 226, 239, 241 | 10, 48, 103 |
| Limits of 0, no type speculation | 211, 198 | 218, 224 | 42, 7 |

About 15 ms of a rare outage is not worth a slower leader at all times, so the JVM's defaults stay.

## Result

One run of the whole `faults.toml`, without steal: p99 outside the windows 13 ms (worst second 39), outages of 171 ms after
the leader's kill, 225 after its partition and 223 after its pause, a full restart of 1.85 s, and 25 refusals in warm-up.
Only the full restart refused orders. A second run, with another seed and 0.2 cores of steal, gave 23 ms (45); 212, 254
and 276 ms; 2.54 s; and 178 refusals in warm-up.
