# What the fixes of 0.3.0 cost at the peak rate

[Performance](../docs/reference/performance.md#one-machine) has the last full comparison with 0.2.0, of 031e1462. Later commits change flagged clocks, retention, the
outcome quota and the clients' order of endpoints. Each comparison alternated three runs of each version on 32 vCPUs.

Two earlier builds gave the figures below. The slower recovery from a killed ingress showed in five of their six pairs, but not in the last comparison.
No change was aimed at it, and its cause is not established. Nor is that of the last comparison's slower recovery from a partitioned leader.

## 931a613d

A later check that kept fewer figures. No run had a violation. The host was contended in 0.2.0's first run. With faults, 0.3.0's p99 was higher in all three pairs.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| `peak.toml`: orders refused | 15, 0, 3 | 349,438; 46; 62 |
| `peak.toml`: latency p50 | 8.9, 6.7, 5.8 ms | 495, 5.2, 6.1 ms |
| `peak.toml`: latency p99 | 26, 23, 21 ms | 1,363; 24; 21 ms |
| `faults.toml`: latency p99 | 89, 116, 41 ms | 45, 54, 37 ms |
| `faults.toml`: refused as `OVERLOADED` | 4.7, 2.8, 3.6 million | 4.5, 3.4, 3.5 million |
| `faults.toml`: refused as late | 447; 16,374; 2,233 | 404,190; 307,982; 20 |

## c075b56b

### `peak.toml`

0.3.0's contended run fell behind, and also refused 501,379 orders in its warm-up.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Share of the time that the vCPUs waited for the host | 5.0, 0.1, 0% | 7.0, 3.9, 0.1% |
| Orders refused, of 60 million | 498, 14, 49 | 1,430, 1,139, 334 |
| Latency p50 | 337, 6.8, 6.1 ms | 27, 10.2, 7.3 ms |
| Latency p99 | 902, 35, 49 ms | 1,517, 53, 66 ms |
| Spread p99 | 694, 9.9, 23 ms | 509, 24, 46 ms |
| Deliveries marked late | 43, 6.1, 5.5% | 35, 14, 19% |
| Gain | 0.76, 0.93, 0.96 | 0.91, 0.94, 0.96 |
| Median ratio of declared to reported bounds | 1.37, 1.27, 1.29 | 1.26, 1.27, 1.29 |

### `faults.toml`

0.3.0's second run refused 1.2 million orders as `OVERLOADED` after the kill of an ingress.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Share of the time that the vCPUs waited for the host | 1.1, 0.1, 0% | 3.4, 0.2, 0% |
| Outage for a killed leader | 216, 186, 186 ms | 239, 153, 174 ms |
| Outage for a partitioned leader | 297, 342, 267 ms | 492, 268, 226 ms |
| Outage for a paused leader | 361, 313, 222 ms | 356, 485, 303 ms |
| Outage for a replica with an old disk; a wiped one | 57, 54, 30 ms; 120, 79, 65 ms | 83, 30, 45 ms; 1,478, 91, 67 ms |
| Outage for a killed ingress | 312, 1,424, 473 ms | 499, 873, 352 ms |
| Outage for a kill of all replicas | 3.4, 3.1, 2.8 s | 3.4, 3.2, 2.8 s |
| Latency p99 | 375, 83, 24 ms | 783, 72, 59 ms |
| Refused as `OVERLOADED`, of 96 million | 2.7, 3.9, 3.8 million | 8.0, 8.0, 4.3 million |
| Refused as late | 1,873; 286; 3,266 | 11,316; 641,162; 34 |
| Good clocks flagged | 0, 0, 0 | 4, 7, 1 |

## An earlier build

### `peak.toml`

The host was contended in the first pair.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Orders refused, of 60 million | 5, 0, 58 | 433, 3, 1 |
| Latency p50 | 7.9, 6.0, 6.4 ms | 12.1, 5.1, 5.5 ms |
| Latency p99 | 26, 19, 29 ms | 39, 17, 19 ms |
| Deliveries marked late | 4.7, 1.2, 2.6% | 15.0, 0.8, 1.0% |
| Gain | 0.92, 0.94, 0.96 | 0.92, 0.96, 0.97 |
| Median ratio of declared to reported bounds | 1.27, 1.28, 1.30 | 1.27, 1.28, 1.28 |

### `faults.toml`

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
