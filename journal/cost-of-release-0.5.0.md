# What release 0.5.0 costs against 0.4.0 and the baseline

The question was what all fixes of 0.5.0 together cost at 2 million orders a second. **No run lost, moved or duplicated an order. Against 0.4.0, the latency under faults is lower and the
accuracy at the peak 0.1 to 0.35 points lower. On a second machine the latency p99 was 160 to 226 ms, and the baseline's 104 to 156 ms.**

## Method

Commit 9357118a alternated with an earlier version, which ran first, in two fresh virtual machines with 32 AMD EPYC vCPUs and 128 GiB. Later commits are [at the end](#the-last-fixes).

| Machine | Earlier version | One run |
|---|---|---|
| A | 0.4.0 (fac9de85) | All of `peak.toml`, then all of `faults.toml` |
| B | [The baseline](baseline.md) (f78a87d) | All of `peak.toml` |

The command was `bin/bilbrook bench FILE --set log.retention_bytes=1GiB`. The baseline overwrites that setting, so it ran without it and kept its whole log. Each commit used its own load generator,
checker and thread layout: on B, the baseline had five ingress workers and 0.5.0 four. No run was discarded.

The hosts had other tenants. "Wait" is the time for which all vCPUs together waited for the host during a whole run. Every run is listed, as earlier version → 0.5.0.
Times are in milliseconds unless marked. Three runs give only a rough range.

| Pair | Wait, s | Wall time, s | CPU time, s |
|---|---|---|---|
| A1 | 126.5 → 24.7 | 220 → 211 | 4,989 → 4,849 |
| A2 | 6.8 → 2.2 | 202 → 202 | 4,721 → 4,712 |
| A3 | 11.3 → 16.1 | 207 → 206 | 4,768 → 4,771 |
| B1 | 22.0 → 36.5 | 73 → 97 | 1,579 → 2,153 |
| B2 | 37.6 → 14.6 | 65 → 91 | 1,443 → 2,082 |
| B3 | 5.1 → 4.1 | 63 → 91 | 1,420 → 2,085 |

The wait favours 0.5.0 in A1, and widens 0.4.0's ranges. Wall and CPU time include the benchmark's own start, load and check.

## Runs

| Scenario, pair | Latency p50 | Latency p99 | Spread p99 | Marked late, % | Accuracy, % | Gain | Reported-bound inversions |
|---|---|---|---|---|---|---|---|
| `peak` A1 | 12.58 → 8.45 | 110 → 19.20 | 11.56 → 4.58 | 2.43 → 0.97 | 83.13 → 82.78 | 0.99 → 0.97 | 0 → 0 |
| `peak` A2 | 8.50 → 8.03 | 29.87 → 21.95 | 2.48 → 5.22 | 0.29 → 0.94 | 83.07 → 82.98 | 0.98 → 0.98 | 0 → 0 |
| `peak` A3 | 8.68 → 8.77 | 30.83 → 29.92 | 3.50 → 7.54 | 0.52 → 2.22 | 83.11 → 83.03 | 0.99 → 0.98 | 0 → 0 |
| `faults` A1 | 16.43 → 8.46 | 208 → 40.96 | 4.23 → 4.80 | 2.45 → 2.52 | 78.93 → 79.16 | 0.94 → 0.95 | 0 → 0 |
| `faults` A2 | 10.66 → 8.34 | 110 → 34.08 | 1.98 → 1.65 | 0.71 → 2.38 | 79.03 → 79.43 | 0.95 → 0.97 | 0 → 0 |
| `faults` A3 | 13.42 → 9.85 | 369 → 40.89 | 1.43 → 2.28 | 0.83 → 2.06 | 79.03 → 79.06 | 0.95 → 0.95 | 0 → 6 |
| `peak` B1 | 24.36 → 14.11 | 106 → 226 | 53.90 → 145 | 14.30 → 8.97 | 83.17 → 82.80 | 0.99 → 0.97 | 0 → 0 |
| `peak` B2 | 11.80 → 10.93 | 104 → 160 | 67.96 → 91.03 | 10.57 → 7.49 | 83.30 → 82.89 | 0.99 → 0.98 | 0 → 0 |
| `peak` B3 | 10.70 → 9.86 | 156 → 166 | 125 → 97.85 | 10.67 → 6.16 | 83.48 → 83.08 | 1.00 → 0.98 | 0 → 0 |

`peak` submits 60.2 million orders and `faults` 96.2 million, each after 12.0 million in the warm-up.

| Refusals (pairs 1; 2; 3) | Reason | Earlier version | 0.5.0 |
|---|---|---|---|
| `peak` A, warm-up | `OVERLOADED` | 457,857; 0; 0 | 0; 0; 0 |
| `peak` A, warm-up | `WINDOW_CLOSED` | 371; 67; 8 | 143; 231; 74 |
| `peak` A | `WINDOW_CLOSED` | 611; 0; 0 | 4; 0; 50 |
| `faults` A, warm-up | `WINDOW_CLOSED` | 38; 0; 21 | 2; 16; 4 |
| `faults` A, until the full restart | `WINDOW_CLOSED` | 59,171; 0; 33,487 | 28; 0; 0 |
| `faults` A, from the full restart | `OVERLOADED` | 3,232,954; 3,688,087; 3,685,208 | 4,171,626; 1,585,146; 3,039,468 |
| `faults` A, from the full restart | `WINDOW_CLOSED` | 0; 0; 0 | 28; 0; 0 |
| `peak` B, warm-up | `OVERLOADED` | 0; 734,605; 273,828 | 0; 0; 0 |
| `peak` B, warm-up | `WINDOW_CLOSED` | 39,923; 40,926; 11,394 | 320; 266; 325 |
| `peak` B | `WINDOW_CLOSED` | 284; 4; 238 | 57; 173; 16 |

| Outage (pairs 1, 2, 3) | Earlier version | 0.5.0 |
|---|---|---|
| Leader killed | 211, 218, 183 | 236, 233, 217 |
| Follower's old disk restored | 45, 57, 34 | 72, 66, 38 |
| Leader partitioned | 284, 319, 311 | 351, 275, 247 |
| Ingress killed | 410, 552, 591 | 435, 276, 546 |
| Leader paused | 242, 235, 269 | 216, 206, 236 |
| Follower's disk wiped | 78, 82, 87 | 66, 66, 121 |
| Full restart | 3.98, 3.31, 3.29 s | 3.49, 3.24, 3.38 s |
| The longest in `peak` A, without a fault | 66, 65, 50 | 37, 45, 55 |
| The longest in `peak` B, without a fault | 89, 106, 115 | 255, 218, 175 |

All 18 scenario runs exited with 0, and none had a violation, a false flag or an unresolved order. No run of 0.4.0 or 0.5.0 could judge `spread` or `punctual_refusal`; the baseline's checker has no such result.
`faults` A3 of 0.5.0 could not judge `reported_bound` either: 2 of 105 million orders missed it, and a fault or stall explains both.

## What the fixes cost

The ranges do not overlap for these. No cause is traced.

- The accuracy in `peak` was 82.78 to 83.03%, against 83.07 to 83.13% in 0.4.0. On B it was 0.4 points below the baseline's in each pair, and the gain 0.01 to 0.02 lower.
- On B, the latency p99 was 160 to 226 ms against the baseline's 104 to 156, and the longest outage 175 to 255 ms against 89 to 115. 0.4.0 did not run on B, so these runs do not show which release caused that.

The ranges overlap for these, so they are only suspected.

- In A2 and A3, `peak` had twice 0.4.0's spread p99 and three to four times its share of late deliveries. Only 0.4.0's contended first run was worse.
- `faults` marked 2.1 to 2.5% of the deliveries late, against 0.7 and 0.8% in those two runs of 0.4.0. [Earlier builds](cost-of-fixes-at-the-limits.md#when-deliveries-are-late-in-faults) showed the same.
- The outages for a killed leader and for a restored old disk were longer in all three pairs, by 15 to 34 ms and by 4 to 27 ms.
- The most refusals in a full restart, 4.2 million, were in a run of 0.5.0. So were the fewest.

## What got better

The ranges do not overlap for these.

- `faults` had a latency p50 of 8.3 to 9.9 ms against 10.7 to 16.4, and a p99 of 34 to 41 ms against 110 to 369. Its accuracy was 79.06 to 79.43% against 78.93 to 79.03%.
- The leader's merge in `peak` took 192 to 209 µs at the median, against 218 to 382 in 0.4.0.
- Against the baseline, 6.2 to 9.0% of the deliveries were late instead of 10.6 to 14.3%, and the warm-up refused at most 325 orders instead of 39,923 or more.

The ranges overlap for these.

- The failure of one node refused at most 28 orders in a run. In 0.4.0 it refused 59,171 and 33,487 in two runs, and none in the other.
- The latency p99 in `peak` and the outage for a paused leader were lower than 0.4.0's in all three pairs.

## The two machines

The same commit had a latency p99 of 19 to 30 ms on A and 160 to 226 ms on B. The wait does not explain that: B3 waited for 4 s. The baseline was slow there too, with 156 ms at a wait of 5 s,
where [its first runs](baseline.md) had 19 to 25 ms at waits of 11 to 20 s. On B, the last delivery was the longest stage of 50 to 77% of 0.5.0's slowest batches, and the leader's read of 20 to 37%.
The machine was not examined further.

## The last fixes

Commit 920caa82 alternated with 2299ab27 in `peak.toml`, by the same method on a third machine. It adds the fixes of the late marks, of the attribution of clock jumps, and of overload control. The ranges overlap, and no run broke a promise that it could judge; none could judge `spread` or `punctual_refusal`.

| Pair | Wait, s | Latency p50; p99, ms | Marked late | Refused of 60 million | Gain |
|---|---|---|---|---|---|
| 1 | 82 → 40 | 11.7; 79 → 7.8; 44 | 5.9 → 1.7% | 625 → 153 | 0.99 → 0.98 |
| 2 | 24 → 65 | 8.2; 32 → 15.1; 84 | 1.4 → 11.9% | 0 → 1,117 | 0.98 → 0.98 |
| 3 | 59 → 11 | 10.0; 35 → 8.1; 24 | 2.6 → 0.9% | 45 → 0 | 0.97 → 0.97 |

Two further files ran once each on 920caa82, on the idle development machine, with the same verdict.

| File | Latency p50; p99, ms | Refused | Gain | Outages |
|---|---|---|---|---|
| `peak-baskets.toml` | 4.8; 11.4 | 215 of 60 million, as late | 0.98 | |
| `faults.toml` | 3.9; 15.1 | 925,678 of 96 million, all after the kill of every replica | 0.99 | 229 to 231 ms for the leader, 370 ms for an ingress, 2.5 s for the full restart |
