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
