# Figures of 0.2.0 and 0.3.0

The manual held these until 0.4.0 was measured.

## Between machines

The hosts are virtual machines with 8 vCPUs on shared hardware, joined by user-space tunnels with round trips of 2 to 3 ms.
[`bench-host`](../docs/reference/benchmark.md#on-many-hosts) ran `full-scale.toml` with another rate, audience and duration, without faults, and
with a `spread_target` of 20 ms. No run lost or moved an order. Times are p50 / p99 in milliseconds.

| Load | Acknowledged | Latency | Core latency | Spread | Core spread | Marked late | Worst steal time |
|---|---|---|---|---|---|---|---|
| 500,000 to 1,000; 40 hosts; 20 s | 100% | 32 / 68 | 29 / 58 | 2.3 / 27 | 0.7 / 2.5 | About 0.02% | 16% |
| | 100% | 36 / 85 | 33 / 63 | 3.1 / 34 | 0.8 / 3.1 | About 0.02% | 19% |
| | 99.9999% | 37 / 82 | 34 / 71 | 2.5 / 25 | 0.7 / 3.4 | About 0.02% | 17% |
| 2 million to 150; 50 hosts; 20 s | 99.97% | 303 / 604 | 290 / 594 | 16 / 115 | 6.7 / 37 | 76% | 22% |
| | 100% | 438 / 3,165 | 238 / 746 | 77 / 2,938 | 13 / 583 | 40% | 14% |
| | 76.1% | 2,439 / refused | 2,433 / refused | 11 / 69 | 5.2 / 28 | 64% | 27% |

The builds precede the last changes to the clock estimator and to the detection of slow nodes.

**At 2 million a second the leader sends 330 MB/s.** These hosts sent 113 to 871 MB/s in a plain TCP
test, and the fastest were made the replicas, ingresses and inner relays. With a leader that could send
201 MB/s, a third of the orders were acknowledged.

One run at 500,000 a second on 40 hosts had a slow leader, a throttled ingress and a slow relay, and acknowledged 99.991%.
The first two were out of the path within 1 s. Participants leave a slow relay after about 3.3 s, measured at 200,000 a second.

One run of 45 s at each load, on an earlier build, had ten slow readers, a leader kill, and then one root relay limited to
5 MB/s. Both used datagram frames without the present fallback. The limit also delayed that host's time
probes, so their time checks were widened by seconds.

| Load | Acknowledged | Largest lag of a healthy participant | Slow readers live again after |
|---|---|---|---|
| 500,000 to 1,000 | 99.37% | 0.9 s | 0.8 s |
| 2 million to 150 | 92.9% | 2.8 s | 3.5 s |

## Failures

In three alternating runs of `faults.toml` and `majority.toml` for each version, the first pair on a contended host, no order was lost, moved or duplicated. **0.3.0 recovered more slowly from a
partitioned leader.** [Earlier builds of it](cost-of-fixes.md) needed up to 3.3 s for a killed ingress, and one fell behind at the peak rate; no cause is established.
All `OVERLOADED` refusals below followed the kill of all replicas.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Outage for a killed leader | 213, 186, 208 ms | 184, 213, 175 ms |
| Outage for a partitioned leader | 561, 365, 496 ms | 275, 318, 212 ms |
| Outage for a paused leader | 223, 403, 270 ms | 419, 413, 258 ms |
| Outage for a replica with an old disk; a wiped one | 293, 38, 63 ms; 88, 63, 92 ms | 46, 39, 106 ms; 80, 101, 79 ms |
| Outage for a killed ingress | 364, 541, 415 ms | 362; 1,580; 710 ms |
| Outage for a kill of all replicas | 3.5, 2.7, 3.4 s | 3.9, 3.5, 3.0 s |
| Latency p99 | 650, 39, 103 ms | 48, 53, 836 ms |
| Refused as `OVERLOADED`, of 96 million | 3.9, 3.9, 4.2 million | 6.8, 8.3, 2.0 million |
| Refused as late | 4,136; 360; 6 | 31,550; 1.9 million; 444,780 |
| Good clocks flagged | 0, 0, 0 | 1, 0, 1 |
| Outage in `majority.toml` | 680, 610, 652 ms | 663, 646, 642 ms |

Each row below is from one run of 0.2.0. No run lost or moved an order.

| Scenario | Result |
|---|---|
| `faults.toml`, 2 million orders a second: single faults | Outages of 232 ms for a killed leader, 265 ms for a partitioned one, 352 ms for a paused one, and 465 ms for a killed ingress. 103 orders refused, none as `OVERLOADED` |
| The same: all replicas killed | Outage 7.2 s, because the replicas start with cold JVMs; 2.5 million refused |
| `grey-failures.toml`, 1 million a second | The median latency was within twice the earlier one 2 s after each of the eight faults. A throttled ingress had 100,000 orders refused as late, and a delayed one 40,000 as `OVERLOADED` |
| The same, in a run that was refusing orders before its first fault | That fault caused an outage of 2.5 s and 614,000 refusals. After the second, participants needed over 4 s to be live again. The last seven had 946 refusals |

One run of `soak.toml` on 0.3.0, with 0.6% vCPU wait, submitted 2.4 billion orders in 20 minutes. None was lost, moved or duplicated, and 1,171 were
refused as late. Eight participants that had paused for 10 s caught up in 3.1 s, and the killed leader cost 228 ms. Latency was 4.0 ms at p50 but **267 ms at p99:**
acknowledgements fell behind nine times without a fault, by up to 1.3 s. The cause is not established; once, the leader gave way because its disk writes were slow.
The host lacked the capacity to judge the spread or the refusal of punctual orders.
