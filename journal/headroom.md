# Rates and shapes beyond the peak

**Problem.** The highest rate with p99 under 20 ms was 1.6 to 2 million orders a second, against a target
of 6 million, and the headroom scenarios had never run. The changes are in [the merge](merge-layout.md),
[the checker](checker.md), [segment writes](segment-writes.md) and [pinning](cpu-pinning.md).

Each row is one run of 5 s after 6 s of warm-up, on 32 virtual cores. None broke a promise.

## `high-rate.toml`

| Version | M/s | Gateway threads, ingress workers | Latency p50 / p99, ms |
|---|---|---|---|
| Before | 3 | 9, 7 | 31 / 118 |
| Merge steps 1 to 4, four shards, no pinning | 3 | 9, 7 | 5.4 / 18.5 |
| All steps, six shards, pinning | 4 | 9, 6 | 4.7 / 9.9 |
| The same | 4.6 | 9, 6 | 9.1 / 169 |
| The same | 4.6 | 6, 5 | 7.7 / 23 |
| The same | 5 | 6, 4 | 8.4 / 128 |

No order was refused after warm-up in these runs. The leader's thread is the limit: it drains a backlog at
5 to 6 million a second, and less in some seconds, so above 4 million a short dip becomes a long tail. A cold
leader takes 2.2 to 2.8 million in its first second and refuses the excess.

## Other axes

| Scenario | Threads | Result |
|---|---|---|
| `hot-gateway.toml`, before pinning | From the load | p50 6.2, p99 14 ms; no worse than `peak.toml` then |
| `large-payloads.toml`, before pinning | From the load: 6 relay workers | No refusal, but deliveries were 8 s late: 32 participants need 5.6 GB/s |
| `large-payloads.toml` | The same | 0.007% refused; 12% of deliveries late, by about 3.4 s; commit p99 11.5 ms |
| `many-gateways.toml` | 9 for gateways, 7 ingress workers, 1 for participants | Collapsed in both of two runs: one thread cannot read 2.8 GB/s |
| `many-gateways.toml` | 6, 5, and 4 relay workers with 4 participant threads | 2 million a second held; p50 29 ms, p99 343 ms with the end of the warm-up's backlog |
| `many-gateways.toml` | From the load, once the layout keeps threads for the feed: 7, 6, 3 and 3 | 2 million a second held; p50 30, p99 39 ms; 0.036% refused |

With 2,000 gateways the window stage is 22 ms at the median, and the three replicas spend 0.8 cores on the
medians of the model's pairs, which grow with the square of the gateway count.
