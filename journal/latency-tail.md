# Where the latency tail comes from

## Problem

`peak.toml` had a p99 of 20 to 270 ms, even with almost no steal time. Each stage's percentiles did not show which stage caused it.

All runs used one virtual machine with 32 AMD EPYC vCPUs that ran nothing else, and `--set log.retention_bytes=1GiB`. Times are p50 / p99 in ms.
*Wait* is the time in seconds that the vCPUs waited for their host during a whole run of about 65 s. It still decides much of the tail.

## Attribution

A fragment now says when its slot closed and for which gateway it waited. The leader keeps the traces of its slowest batches, and
[the report](../docs/reference/benchmark-report.md#the-slowest-batches) joins them with the deliveries. The first rule blamed a worker if one duty cycle took half
of the time since its previous closure. That blamed it for every batch of a steady lag, so the cycle must now take half of the slot's whole wait.

## Aligned frames

[Virtual time](frame-cost.md#aligned-frames) had predicted no gain with 100 gateways on a thread. Alternating runs of 10 s:

| | Wait | Latency | Window | Merge | Calibration error |
|---|---|---|---|---|---|
| Random phases | 33, 2, 4 | 12.2 / 243; 8.9 / 46; 10.4 / 39 | 4.5 / 216; 3.6 / 25; 4.1 / 21 | 0.39, 0.34, 0.40 | 0.053, 0.049, 0.055 |
| **Aligned** | 52, 6, 3 | 13.1 / 32; 10.3 / 24; 8.0 / 22 | 4.0 / 15; 4.0 / 9.4; 3.0 / 6.3 | 1.09, 0.82, 0.64 | 0.029, 0.026, 0.036 |

The median did not change, and the p99 halved. The gain of the ordering was 0.97 to 0.99 with both. With random phases, 49 to 97% of the slowest batches
spent their time in `read`: the sequencer was up to 54 ms behind its sockets. With aligned frames that is 1 to 14%. The likely reason is that
a batch covers 2 to 3 ms instead of 1, and much of the sequencer's cost is for each gateway in each batch.

**It may cost baskets.** One pair of `peak-baskets.toml` had 7.5 / 22 with random phases and a wait of 0.5, and 9.9 / 28 aligned with a wait of 6.
It refused 0.013% and 0.003%. That was not repeated, and no run between hosts compared the two.

Frames are aligned only while the load lengthens their interval, which is the range that was measured. With alignment at every load the system simulations
pass, but three ingress tests do not: a partition that lasts exactly the eviction timeout causes no eviction, a jittery clock keeps a penalty of 50 µs
for 2.5 s, and an expected failure passes. We did not find out whether that is more than a change of timing.

## The tree threads had no CPU

Each thread's scheduler statistics showed that the five shared CPUs ran 2.9 cores of work, and that their threads waited about as long as they ran. The relays' tree
threads, which forward every key, were among them: a seventh participant thread had taken their CPU. Single runs of 16 s with random phases:

| Threads: gateways, relay workers, participants | Wait | Release | Release to first delivery, p99 | Spread | Marked late |
|---|---|---|---|---|---|
| 6, 4, 7 | 25 | 1.2 / 5.0 | 2.5 | 0.88 / 13.5 | 11% |
| **6, 4, 6** | 43 | 0.55 / 2.7 | 0.44 | 0.51 / 6.6 | 2% |
| 7, 2, 6 | 6 | 0.56 / 1.8 | 0.27 | 0.37 / 2.4 | 0.25% |

All seven runs with seven participant threads marked 6.5 to 14% late, at any wait. This corrects the benchmark, and makes the service no faster.
The layout of `fanout.toml` has the same shortage, and was not changed.

## Two changes without a gain

Both were in one build, because each has a figure of its own. Alternating runs of 16 s, with waits of at most 1 s:

| | Latency | Commit p99 | Sum of all processes' pauses |
|---|---|---|---|
| **Without** | 6.3 / 11.7; 6.0 / 10.9; 6.5 / 15.8 | 3.2, 2.8, 3.5 | 33, 56, 53 |
| With | 7.2 / 15.8; 5.7 / 10.2; 5.8 / 12.5 | 3.8, 2.8, 3.0 | 31, 44, 39 |

- **Overwriting the witness file.** Each ingress and relay replaces it ten times a second, with two syncs and a discard, on the log's disk. We guessed that this was the commit's tail.
- **Pinning the JVM's safepoint thread** to the CPUs of the threads that it stops. The median pause fell from 0.20 to 0.17 ms. The long ones, of 2 to 7 ms, stayed.
  All pauses together take 0.3% of the time.

## The quiet market

`quiet.toml` with 32 participants and no faults, 6 to 8 s, one run each:

| Gateway threads | Wait | Frames late, p99 | Window | Latency | Refused |
|---|---|---|---|---|---|
| 2, random phases; aligned | 1; 3 | 5.1; 4.9 | 6.7 / 18; 5.1 / 15 | p50 10.7; 7.9 | 1.3%; 3.0% |
| **6,** random phases; aligned | 3; 3 | 0.12; 0.17 | 8.5 / 17; 8.0 / 15 | 10.9 / 30; 10.3 / 23 | 0 |
| 6, on a second machine | 28 | 0.43 | 9.4 / 20 | 13.2 / 26 | 0 |
| The same with commit 9ca0e0ba | 32 | 0.28 | 8.1 / 23 | 12.4 / 28 | 0 |

The refusals came from the benchmark's two saturated threads. The window should be the frame interval of 2.6 ms plus the transit time, but is about the heartbeat
interval, so slots seem to wait for the watermarks of gateways on demand.

**Wrong guess.** After any duty cycle of 2 ms, a worker judges no gateway late for 10 ms, so that lost datagrams can be repaired. Commit 9ca0e0ba skips that if no gateway
uses datagrams. Its test failed before it, but the real window did not change. It was reverted with 618d2605, which stops one stall from merging all standby heartbeats into a
lasting burst, and was not timed at the peak rate.

**The cause.** Counters in the worker showed that the grace and the catch-up held slots for under 2% of the time. For 50 to 80% of it, slots were held by that wait for datagrams, 50 to 75 times a second. A pass over the sockets took 1.6 ms, because
heartbeats came in bursts. A gateway drew a new phase only when one step doubled its interval, but the controller's steps are small. Standby heartbeats were a second burst.

One build changed its rules every 4 s within a run of 32 s, on 28 CPUs beside other work, and a second run had the client's change. Mean window in ms, for each second; passes over 0.7 ms, a second:

| | Phases as before | A new phase after a quarter's growth |
|---|---|---|
| The wait as before | 3.9 to 8.0; 110 to 420 | 5.3 to 9.0; 150 to 380 |
| **No wait unless a datagram is expected** | 3.9 to 7.6; 190 to 450 | **4.1 to 7.5, median 4.6; 140 to 330** |
| That, and a heartbeat counts as two frames | 4.2 to 5.5; 90 to 230 | 3.9 to 5.5; 60 to 210 |
| That, and as four | 4.9 to 5.2; 70 to 110 | 4.2 to 4.8; 35 to 90 |

Both reverted commits are back, with the client's change. Fewer heartbeats were not adopted: overdue heartbeats are what reveals a stall of the gateways, so the shorter window would cost refusals.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The burst of frames | The window is 2.4 to 2.9 ms at p50 on a quiet host, and the longest stage of 44 to 80% of the slowest batches. A load thread sends 100 gateways' frames in turn, and they leave 0.5 / 1.4 ms late. A stall that makes one miss the burst delays the whole market |
| The cost of frames and replies | It sets the period of 2 to 3 ms. In a profile at a lower rate, replies took 39% of the time in which a worker handled socket events, and 62% of that was the kernel's write. Replies as datagrams remain unbuilt |
| The sequencer's thread | `many-gateways.toml` refused 12% in 10 s with a wait of 0.2. All of its slowest batches spent 0.7 s in `read`, while the frame interval rose to 18 ms |
| One disk for three replicas | A commit takes 1.2 / 2.9 ms. Three writers of 156 KiB every 0.5 ms [took 1.9 / 5.1 ms](segment-writes.md#the-commits-tail-at-the-peak-rate), and of 52 KiB at best 0.5 / 1.1. `FALLOC_FL_WRITE_ZEROES` would remove the zero-filling's traffic, but this disk returns `EOPNOTSUPP` |
| The commit notice | The leader applies an entry before it tells the release thread: 36 ns an order in that profile, or 0.15 ms a batch, plus any merge in progress. An earlier notice was not built, because the index of topics would then lag the release position |
| The quiet market's window | Heartbeats fill a worker to 80%, so its passes over the sockets add 1 to 2 ms to the allowance of 2.7 ms |

`compare` gave a `p99_ratio` of 1.06, but the peer's p99 of 10 to 12 ms was twice [its best](peer.md#the-peer-fell-a-second-behind). We did not find out why. The search for the highest rate was not run.
