# What the fixes of 0.5.0 cost at the peak rate

This compares 0c0efdb4, a build before the release of 0.5.0, with 0.4.0 (fac9de85). Later commits, some of which change the ordering, were not measured.

The fairness gain fell: its median went from 0.989 to 0.954 in `peak.toml`, where the ranges do not overlap, and from 0.959 to 0.931 in `faults.toml`.
The cause was not isolated. No median of latency, spread, refusals or late marks is above 0.4.0's range.

## Method

The versions alternated on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and 128 GiB, for three rounds each, with 0.4.0 first. A round ran the
three scenarios below, one after another:

    bin/bilbrook bench SCENARIO.toml --report report.json

All 18 runs exited with 0. None was void, counted a violation or left an order unresolved. `spread` and `punctual_refusal` were
[not judged](../docs/reference/benchmark-report.md#promises-that-are-not-judged) in any run, nor was `reported_bound` in 0.4.0's first and third runs of `faults.toml`.

The host had other tenants. Its figures cover whole rounds, and every table lists the rounds in their order.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| Duration, s | 289; 294; 291 | 305; 291; 289 |
| CPU time, s | 6,652; 6,740; 6,677 | 6,972; 6,692; 6,644 |
| Time that the vCPUs waited for the host's, s | 2.8; 20.8; 17.5 | 52.7; 16.1; 17.2 |

Three runs give only a rough range, and 0.4.0's first round, which waited longest, widens it. A small difference in either direction can be noise.

## `peak.toml`

| | 0.5.0 | 0.4.0 | Median against 0.4.0's range |
|---|---|---|---|
| Orders a second | 2,005,908; 2,005,908; 2,005,908 | 2,005,894; 2,005,908; 2,005,907 | inside |
| Latency p50, ms | 7.1; 8.7; 6.9 | 9.7; 6.2; 7.5 | inside |
| Latency p99, ms | 12.3; 56.0; 14.8 | 39.9; 12.3; 13.1 | inside |
| Acknowledgement p99, ms | 18.6; 48.3; 19.3 | 40.4; 17.7; 18.8 | inside |
| Spread p99, ms | 1.59; 4.60; 2.99 | 9.49; 1.84; 1.96 | inside |
| Healthy gateways' refusals, per million | 0; 0.0499; 0.0332 | 7.08; 0; 0.116 | inside |
| Deliveries marked late, % | 0.10; 0.78; 0.30 | 2.29; 0.17; 0.18 | inside |
| Gain | 0.961; 0.954; 0.947 | 0.984; 0.989; 0.994 | **below** |
| Longest outage, ms | 29; 60; 27 | 57; 36; 31 | **below** |
| Orders refused | 0; 3; 2 | 426; 0; 7 | inside |

## The peak with baskets

This is `peak.toml` with seed 24, a Zipf exponent of 1.2, payloads of 32 to 64 bytes, and baskets of 1 to 10 orders.

| | 0.5.0 | 0.4.0 | Median against 0.4.0's range |
|---|---|---|---|
| Orders a second | 2,005,352; 2,005,423; 2,005,244 | 2,005,291; 2,005,412; 2,005,412 | inside |
| Latency p50, ms | 8.7; 8.4; 9.1 | 15.9; 7.2; 6.9 | inside |
| Latency p99, ms | 25.7; 26.1; 70.1 | 45.6; 25.3; 20.4 | inside |
| Acknowledgement p99, ms | 29.1; 28.1; 62.8 | 45.1; 26.4; 22.1 | inside |
| Spread p99, ms | 4.72; 5.11; 13.10 | 9.10; 5.75; 3.82 | inside |
| Healthy gateways' refusals, per million | 55.4; 20.1; 109 | 85.9; 25.2; 25.4 | inside |
| Deliveries marked late, % | 1.80; 1.36; 3.40 | 5.50; 1.22; 0.78 | inside |
| Gain | 0.943; 0.947; 0.946 | 0.931; 0.957; 0.947 | inside |
| Longest outage, ms | 60; 55; 128 | 95; 56; 49 | inside |
| Orders refused | 3,334; 1,210; 6,560 | 5,171; 1,518; 1,526 | inside |

## `faults.toml`

| | 0.5.0 | 0.4.0 | Median against 0.4.0's range |
|---|---|---|---|
| Orders a second | 1,938,814; 1,936,603; 1,941,794 | 1,920,049; 1,930,339; 1,923,048 | **above** |
| Latency p50, ms | 7.0; 8.0; 10.2 | 7.9; 10.0; 8.1 | inside |
| Latency p99, ms | 59.0; 70.1; 91.0 | 81.9; 114.0; 59.8 | inside |
| Acknowledgement p99, ms | 64.6; 75.6; 103.2 | 86.6; 118.6; 64.0 | inside |
| Spread p99, ms | 1.04; 1.22; 1.40 | 1.23; 1.78; 2.72 | **below** |
| Healthy gateways' refusals, per million | 0; 0.0962; 0 | 0; 0; 0 | inside |
| Deliveries marked late, % | 0.90; 0.88; 0.86 | 0.72; 0.82; 0.95 | inside |
| Gain | 0.957; 0.923; 0.931 | 0.959; 0.949; 0.965 | **below** |
| Longest outage, ms | 549; 533; 455 | 610; 400; 511 | inside |
| Orders refused | 3,139,962; 3,246,106; 2,996,927 | 4,040,694; 3,546,787; 3,896,743 | **below** |
| Outage for a killed leader, ms | 210; 170; 198 | 180; 232; 248 | inside |
| Outage for a follower with an old disk, ms | 26; 31; 27 | 54; 53; 63 | **below** |
| Outage for a partitioned leader, ms | 253; 246; 237 | 266; 300; 249 | **below** |
| Outage for a killed ingress, ms | 549; 533; 455 | 610; 400; 511 | inside |
| Outage for a paused leader, ms | 235; 254; 246 | 234; 224; 245 | **above** |
| Outage for a wiped follower, ms | 59; 84; 83 | 58; 83; 47 | inside |
| Full restart, ms | 3,194; 3,145; 3,596 | 3,623; 3,253; 3,243 | **below** |

The full restart is timed from the restart of the replicas, and is not part of the longest outage. Orders refused include those in fault windows; the healthy gateways' share does not.

## Differences outside 0.4.0's range

| Direction | Figure | Median of 0.5.0 | Range of 0.4.0 | The ranges overlap |
|---|---|---|---|---|
| Worse | `peak.toml`: gain | 0.954 | 0.984 to 0.994 | No |
| Worse | `faults.toml`: gain | 0.931 | 0.949 to 0.965 | Yes |
| Worse | `faults.toml`: outage for a paused leader | 246 ms | 224 to 245 ms | Yes |
| Better | `peak.toml`: longest outage | 29 ms | 31 to 57 ms | Yes |
| Better | `faults.toml`: orders a second | 1.939 million | 1.920 to 1.930 million | No |
| Better | `faults.toml`: orders refused | 3.1 million | 3.5 to 4.0 million | No |
| Better | `faults.toml`: spread p99 | 1.22 ms | 1.23 to 2.72 ms | Yes |
| Better | `faults.toml`: outage for a follower with an old disk | 27 ms | 53 to 63 ms | No |
| Better | `faults.toml`: outage for a partitioned leader | 246 ms | 249 to 300 ms | Yes |
| Better | `faults.toml`: full restart | 3,194 ms | 3,243 to 3,623 ms | Yes |

Without faults, the runs with the highest latency p99 were 0.5.0's: 56 against 40 ms in `peak.toml`, and 70 against 46 ms with baskets.
With baskets, 0.5.0's latency p50 of 8.4 to 9.1 ms is above that of 0.4.0's two less contended runs, 6.9 and 7.2 ms.

## The gain and the declared bounds, traced later

**The gain** was lost in the ordering rule, not in the estimator. In one run each of `bilbrook simulate` on `peak.toml`, shortened to 10 s, learned offsets alone gave an accuracy of 83.20% in 0.4.0 and 83.12% afterwards.
The whole service gave 84.19% and 83.45%, a gain of 1.03 and 1.00. That was before dense traffic's stamps were averaged.

**Declared bounds on starved CPUs** are not the estimator's. With the gateways' process stopped 130 times in 120 s, the ratio of declared to reported bounds had a p99 of 7,800.
In a replay of that run's probes, the estimator's bounds had a median of 162 µs and a p99 of 479 µs. From reading, the rest is [the wait of a slot](bugs/withheld-frames-hidden-in-bounds.md), which 0.4.0 did not declare.
