# What the fixes of 0.3.0 cost at the peak rate

[Performance](../docs/reference/performance.md#one-machine) has the last comparison with 0.2.0, of c075b56b. One later change to the nodes
sets the origin of a new session's clock movement. Both comparisons alternated three runs of each version on 32 vCPUs.

An earlier build gave the figures below. With both sets, the slower recovery from a killed ingress showed in five of six pairs, and its cause is not established.
The earlier build's higher p99 under faults, and its 1 ms more at the median of `peak.toml`, did not recur.

## `peak.toml`

The host was contended in the first pair.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Orders refused, of 60 million | 5, 0, 58 | 433, 3, 1 |
| Latency p50 | 7.9, 6.0, 6.4 ms | 12.1, 5.1, 5.5 ms |
| Latency p99 | 26, 19, 29 ms | 39, 17, 19 ms |
| Deliveries marked late | 4.7, 1.2, 2.6% | 15.0, 0.8, 1.0% |
| Gain | 0.92, 0.94, 0.96 | 0.92, 0.96, 0.97 |
| Median ratio of declared to reported bounds | 1.27, 1.28, 1.30 | 1.27, 1.28, 1.28 |

## `faults.toml`

In the first run of 0.3.0, one outage spanned two faults.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Outage for a killed leader | 221, 168, 184 ms | 187, 198, 176 ms |
| Outage for a replica with an old disk; a wiped one | 32, 38, 28 ms; 69, 62, 65 ms | 74, 28, 38 ms; 72, 63, 88 ms |
| Outage for a killed ingress | 3,291, 1,170, 470 ms | 867, 885, 294 ms |
| Outage for a paused leader | 3,291, 398, 236 ms | 218, 208, 224 ms |
| Latency p99 | 290, 150, 220 ms | 53, 46, 74 ms |
| Refused as `OVERLOADED`, of 96 million | 5.8, 4.2, 3.2 million | 3.3, 4.2, 7.9 million |
| Refused as late | 1.4 million; 910; 738 | 1.1, 1.7, 1.1 million |
| Good clocks flagged | 0, 0, 0 | 0, 0, 0 |
