# Where the full job's time goes

2 million orders a second from 600 gateways to 1,000 participants, on 86 to 100 virtual hosts of 8 cores. Traffic passes through tunnels that use the hosts' cores, and other tenants take CPU time
(*steal*). [The full job](full-job.md) has the layout and every run. Times are p50 / p99 in milliseconds.

## The limit

| Step | Count | ms |
|---|---|---|
| Half a batch of 3.6 ms, and half a frame interval | | 2.8 |
| Gateway to ingress to leader | Two hops of 1.25 ms, half the hosts' round trip | 2.5 |
| Merge | 7,000 orders at 45 ns | 0.3 |
| Commit | 450 KB out of the leader at 300 MB/s, a round trip, and an fsync of 0.5 ms | 4.5 |
| Key through the tree; the stripes travel during the commit | Four hops | 5.0 |
| Delivery | 13 copies of 130 KB at 0.34 ns a byte, on three threads | 0.2 |
| **Hosts without steal** | | **15** |

These hosts have a second, measured limit. A bare prototype of the tree alone, without orders, log or timed keys, ran on the same 77 edges a minute later. Half of them had a batch after
22 / 108 ms, and 90% after 129 / 355 ms. The last rebuilt it after 443 / 794 ms, and one edge delivered nothing, after a decryption error in the prototype.

## First table

Commit 71219dd3, 20 measured seconds without faults, under a sampling profiler. Half of the edges blocked instead of polling. 99.9999% of the orders were acknowledged.

| An order's true time until | p50 / p99 | Times the limit, p50 |
|---|---|---|
| Its acknowledgement | 200 / 1,090 | 13 |
| 90% of the participants have it | 708 / 2,900 | 47 |
| The last has it | 8,210 / 9,220 | 550 |

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Window: a slot's end until the leader has read it from the five ingresses | Not measured | Not measured | 44 / 679 |
| Merge, on one host | | | 1.3 / 4.8 |
| Commit, on two of three hosts | | | 24 / 352 |
| Commit until the release time | | | 22 / 53 |
| Release time until the delivery | 41 / 247 | 433 / 2,610 | 7,760 / 9,140 |

The long tail, from 90% to the last, is nine tenths of the latency.

Each row below is a host's 8 cores, in percent. The kernel's counters give steal and idle time, and profiles of 10 ms divide the rest. *Network* includes the tunnel. *Polling* and *idle* are waits for input.

| Hosts | Computing | Network | Disk | Polling | Other kernel time | Steal | Idle |
|---|---|---|---|---|---|---|---|
| Gateways, 5 | 12 | 11 | 0 | 20 | 4 | 5 | 47 |
| Ingresses, 5 | 10 | 10 | 0 | 17 | 9 | 5 | 51 |
| Leader | 28 | 14 | 3 | 6 | 11 | 10 | 27 |
| Followers, 2 | 12 | 8 | 5 | 7 | 10 | 6 | 50 |
| The fastest 90% of the polling edges, 32 | 21 | 17 | 0 | 19 | 8 | 13 | 22 |
| The other polling edges, 4 | 23 | 17 | 0 | 6 | 5 | 35 | 13 |
| The fastest 90% of the blocking edges, 36 | 19 | 17 | 0 | 3 | 8 | 19 | 34 |
| The other blocking edges, 5 | 21 | 15 | 1 | 2 | 0 | 47 | 14 |

**Why the last were last.**

- **Edges: slower hosts.** An edge with 13 participants needs about 3.5 cores. The three that were 4 to 8 s behind lost 50 to 55% to steal. Their children were moved, which does not help their own participants.
- **The order path: one thread, and waiting for others.** The leader's sequencer thread computes for two thirds of a core, although its host is a quarter idle. The window also waits for the longest stall among ten hosts.

**Chosen from it:** [less work for the sequencer thread](merge-layout.md#on-hosts-with-steal-time) and [a catch-up that spares the replicas](catch-up.md).

## Second table

Commit 2092dd53, with those changes and aligned frames; again 20 s under the profiler. **The hosts differ:** these were the best 100 of 118, with 86 edges, all polling, so the difference is not the changes' gain.
99.999% of the orders were acknowledged. The prototype reached half of these edges in 9 / 28 ms, 90% in 16 / 86 ms, and the last in 518 ms at the median.

| An order's true time until | p50 / p99 | Times the limit, p50 |
|---|---|---|
| Its acknowledgement | 59 / 172 | 4 |
| 90% of the participants have it | 58 / 168 | 4 |
| The last has it | 390 / 1,080 | 26 |

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Window | Not measured | Not measured | 14 / 71 |
| Merge | | | 0.7 / 2.7 |
| Commit | | | 12 / 109 |
| Commit until the release time | | | 20 / 27 |
| Release time until the delivery | 0.4 / 67 | 5.2 / 74 | 343 / 1,040 |

| Hosts | Computing | Network | Disk | Polling | Other kernel time | Steal | Idle |
|---|---|---|---|---|---|---|---|
| Gateways, 5 | 11 | 9 | 0 | 22 | 5 | 8 | 46 |
| Ingresses, 5 | 10 | 9 | 0 | 16 | 8 | 6 | 51 |
| Leader | 25 | 12 | 2 | 16 | 14 | 3 | 27 |
| Followers, 2 | 12 | 8 | 2 | 10 | 12 | 5 | 51 |
| The fastest 90% of the edges, 77 | 22 | 11 | 0 | 35 | 10 | 5 | 18 |
| The other edges, 9 | 18 | 12 | 0 | 10 | 5 | 37 | 17 |

## Third table

Commit 51054126, after the bug fixes of 0.5.0 and before its work on speed; 20 s under the profiler. The 100 hosts were not screened, and the 13 fastest in a CPU test carried the order path. None had AVX-512, so participants
computed SHA-256. **16% of the orders were refused as `OVERLOADED`.**

| An order's true time until | p50 / p99 | Times the limit, p50 |
|---|---|---|
| Its acknowledgement | 783 / 1,790 | 52 |
| 90% of the participants have it | 887 / refused | 59 |
| The last has it | 15,600 / refused | 1,000 |

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Window, with the leader's backlog | Not measured | Not measured | 621 / 1,610 |
| Merge | | | 1.1 / 3.4 |
| Commit | | | 137 / 541 |
| Release time, which is at most 30 ms after the proposal, until the delivery | 105 / 257 | 132 / 274 | 14,300 / 16,000 |

| Hosts | Computing | Network | Disk | Polling | Other kernel time | Steal | Idle |
|---|---|---|---|---|---|---|---|
| Gateways, 5 | 12 | 17 | 0 | 20 | 0 | 6 | 45 |
| Ingresses, 5 | 11 | 21 | 0 | 14 | 0 | 3 | 50 |
| Leader | 29 | 21 | 1 | 8 | 3 | 0 | 36 |
| Followers, 2 | 11 | 14 | 2 | 5 | 3 | 26 | 40 |
| The fastest 90% of the edges, 77 | 21 | 22 | 0 | 19 | 7 | 5 | 25 |
| The other edges, 9 | 17 | 19 | 0 | 4 | 9 | 33 | 16 |

**Why the last were last.**

- **Edges: slower hosts, and three threads.** The participants' threads were 75% busy even on good hosts, a third of it in SHA-256. On the slow hosts they waited 23% of the time for a CPU, while the host was 16% idle.
  The spool's first touch of its memory took another third of a core.
- **The order path: waiting for others.** Both followers lost over a quarter of their CPU time, and received only 53 and 68 of the 78 MB/s. The CPU test had not predicted that, since steal time comes with traffic.
  At that commit delay, 64 entries of 3.6 ms also cap the rate. The sequencer thread computed for two thirds of a core.

## Fourth table

Commit 1d9a13ea, with [the edges' changes](edge-cost.md) and the leader's first ones; 20 s under the profiler. These 100 hosts had AVX-512 IFMA, and lost a median of 12% to steal under traffic. The 13 that lost least carried the
order path. 3.3% of the orders were refused. [A bug of the benchmark](bugs/summary-exceeds-message-limit.md) lost 24 edges' recordings, so the run has no latencies of deliveries, and the rows cover the other 62.

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Window, with the leader's backlog | Not measured | Not measured | 96 / 1,400 |
| Merge | | | 1.7 / 7.0 |
| Commit | | | 139 / 426 |
| An edge's median lag behind the orders | 757 | 801 | 1,130 |

| Hosts | Computing | Network | Disk | Polling | Other kernel time | Steal | Idle |
|---|---|---|---|---|---|---|---|
| Gateways, 5 | 11 | 16 | 0 | 19 | 1 | 9 | 44 |
| Ingresses, 5 | 10 | 18 | 0 | 16 | 1 | 6 | 49 |
| Leader | 22 | 21 | 1 | 4 | 4 | 19 | 28 |
| Followers, 2 | 12 | 15 | 1 | 11 | 1 | 2 | 59 |
| The fastest 90% of the edges, 55 | 14 | 21 | 0 | 4 | 2 | 15 | 45 |
| The other edges, 7 | 14 | 20 | 0 | 4 | 2 | 12 | 48 |

- **The edges' tail is nearly gone.** Edges that lost 30 to 41% of their CPU time stayed within 50 ms of the median edge. One edge reported that it was 2.7 s late.
- **The leader's link is the limit.** Its host lost up to 40%, and the tunnel's one thread took 81% of a core at 252 MB/s. The followers were healthy, yet a commit took 139 ms.

## Fifth table

Commit 02bcf5a1, with all of the leader's changes but two small ones. This is the second of [the four unreduced runs](../docs/reference/performance.md#between-machines), under the profiler, on the best 86 of 100 hosts: 72 edges with 14 participants each.
99.995% of the orders outside the faults were acknowledged. The leader's stages are those of the last 15 s, after the failover, whose backlog is in the window's p99.

| An order's true time until | p50 / p99 | Times the limit, p50 |
|---|---|---|
| Its acknowledgement | 52 / 153 | 3.5 |
| 90% of the participants have it | 65 / 210 | 4.3 |
| The last has it | 1,030 / 3,290 | 69 |

| Phase | Half of the hosts | 90% | The last |
|---|---|---|---|
| Window | Not measured | Not measured | 12 / 294 |
| Merge | | | 0.6 / 3.7 |
| Commit | | | 6.8 / 58 |
| Commit until the release time | | | 20 / 29 |
| Release time until the delivery | 0.9 / 44 | 16 / 142 | 970 / 3,240 |

| Hosts | Computing | Network | Disk | Polling | Other kernel time | Steal | Idle |
|---|---|---|---|---|---|---|---|
| Gateways, 5 | 11 | 15 | 0 | 22 | 1 | 1 | 51 |
| Ingresses, 5 | 10 | 17 | 0 | 16 | 1 | 3 | 53 |
| The first leader | 24 | 18 | 1 | 9 | 3 | 6 | 38 |
| The other replicas, 2 | 14 | 14 | 1 | 12 | 1 | 1 | 58 |
| The fastest 90% of the edges, 64 | 17 | 26 | 0 | 5 | 2 | 8 | 42 |
| The other edges, 8 | 13 | 24 | 0 | 4 | 4 | 36 | 18 |

**Why the last were last: slower hosts.** The four edges whose lag exceeded 100 ms at the median lost 43 to 47% of their CPU time. The other 68 had median lags of 47 to 91 ms, with up to 36%.

## What stands in the way

- **Edges that lose over 40%.** An edge with 14 participants uses half of its 8 cores, and half of that is the kernel's and the tunnel's network work. No thread is saturated any more: the busiest, the tunnel's, takes 46% of a core.
  In the first run, one host lost 54 to 74% for 20 s, and its participants fell 7 s behind. They share that host, so their work cannot move. With no edge above 26%, the fourth run had a p99 of 484 ms at the last participant.
- **Up to 90%, the hosts mostly wait.** Of the 65 ms, 20 are the schedule's wait, which stays at its cap of one `spread_target` although it now [follows the edges' paths](edge-cost.md). That was not traced. Another 16 are the edges that miss the release time all the same,
  and 12 are the window, which waits for the longest stall among ten hosts.
- **The leader's link.** It sends 130 bytes an order through a tunnel with one thread. With 1 to 6% of steal time that holds; with 19% it did not, in the fourth table. A follower that forwards the log to the other [would save 39 bytes](leader-commit-cost.md#what-stands-in-the-way).
  By counting the protocol's timers, the probes, heartbeats and lineages of 86 relays are about 20,000 of its small packets a second. They were not measured or reduced.
- **The sequencer thread** polled for a quarter of its time at the peak rate on these hosts, so [its slack](leader-merge-cost.md#what-stands-in-the-way) is still small.
