# What the fixes at the limits cost at 2 million orders a second

The question was whether the fixes for overload, refusals, clocks and the log made the required rate worse. **Three pairs of runs
show no clear cost. No run lost, moved or duplicated an order. A killed ingress still stops the market for 403 to 511 ms.**

## Method

`bin/bilbrook bench FILE --set log.retention_bytes=1GiB --report report.json` ran alternately on 9bde6c28 (before) and 95379d57 (after), in one fresh
virtual machine with 32 vCPUs of an AMD EPYC and 128 GiB. Each run executed `peak` shortened to 15 s, `peak-baskets` shortened to 12 s with its
surge at 8 s, and all of `faults`. Each commit used its own load generator and checker. Later commits, among them changes to
shedding, clocks and release, were not measured. No run was discarded, and the first on the fresh machine was a run before.

The host had other tenants. "Wait" is the time for which all vCPUs together waited for the host during a run's three scenarios, of about
7,900 vCPU-seconds. Every run is listed, as before → after. Times are in milliseconds unless marked.

| Pair | Wait, s | Wall time, s | CPU time, s |
|---|---|---|---|
| 1 | 44.9 → 4.3 | 262 → 247 | 5,807 → 5,542 |
| 2 | 2.9 → 4.5 | 245 → 248 | 5,521 → 5,563 |
| 3 | 1.7 → 19.1 | 243 → 247 | 5,459 → 5,554 |

The wait favours "after" in pair 1 and "before" in pair 3.

| Scenario, pair | Latency p50 | Latency p99 | Spread p99 | Marked late, % | Gain | Reported-bound inversions |
|---|---|---|---|---|---|---|
| `peak` 1 | 8.15 → 6.16 | 22.6 → 12.3 | 5.8 → 2.6 | 1.19 → 0.67 | 0.94 → 0.97 | 0 → 0 |
| `peak` 2 | 7.04 → 6.37 | 15.8 → 9.7 | 6.5 → 1.6 | 0.53 → 0.08 | 0.95 → 0.98 | 0 → 0 |
| `peak` 3 | 7.03 → 6.91 | 12.3 → 17.3 | 1.7 → 4.9 | 0.22 → 0.56 | 0.94 → 0.99 | 0 → 0 |
| `peak-baskets` 1 | 8.70 → 7.85 | 33.1 → 29.9 | 13.4 → 8.5 | 4.7 → 2.3 | 0.94 → 0.94 | 0 → 0 |
| `peak-baskets` 2 | 7.76 → 9.26 | 28.8 → 34.0 | 9.4 → 11.9 | 2.7 → 6.8 | 0.95 → 0.95 | 0 → 0 |
| `peak-baskets` 3 | 8.47 → 8.34 | 30.8 → 33.7 | 6.6 → 7.1 | 2.8 → 5.1 | 0.95 → 0.96 | 0 → 0 |
| `faults` 1 | 7.92 → 6.92 | 795 → 40.6 | 2.3 → 1.9 | 3.4 → 2.4 | 0.95 → 0.97 | 75,976 → 0 |
| `faults` 2 | 8.63 → 7.41 | 30.4 → 30.9 | 1.1 → 1.5 | 2.3 → 3.0 | 0.93 → 0.96 | 51 → 0 |
| `faults` 3 | 6.08 → 8.31 | 24.4 → 32.2 | 1.3 → 2.4 | 2.0 → 2.9 | 0.96 → 0.94 | 0 → 0 |

| Refusals (pairs 1; 2; 3) | Reason | Before | After |
|---|---|---|---|
| `peak`, warm-up | `WINDOW_CLOSED` | 246; 142; 7 | 121; 50; 6 |
| `peak` | `WINDOW_CLOSED` | 0; 0; 0 | 5; 0; 0 |
| `peak-baskets`, warm-up | `OVERLOADED` | 0; 6; 6,474 | 0; 0; 0 |
| `peak-baskets`, warm-up | `WINDOW_CLOSED` | 1,222; 1,907; 641 | 790; 1,532; 2,339 |
| `peak-baskets` | `WINDOW_CLOSED` | 76; 1,124; 90 | 396; 1,630; 926 |
| `faults`, warm-up | `WINDOW_CLOSED` | 19; 3; 28 | 8; 0; 1 |
| `faults`, until the full restart | `OVERLOADED` | 0; 7,741; 0 | 0; 0; 0 |
| `faults`, until the full restart | `WINDOW_CLOSED` | 102,334; 162,117; 28,714 | 20; 7; 0 |
| `faults`, from the full restart | `OVERLOADED` | 2,698,225; 2,825,199; 1,415,912 | 1,589,931; 937,040; 3,699,844 |
| `faults`, from the full restart | `WINDOW_CLOSED` | 126; 0; 0 | 0; 409; 0 |

| Outage in `faults` (pairs 1, 2, 3) | Before | After |
|---|---|---|
| Leader killed | 223, 220, 234 | 256, 209, 199 |
| Follower's old disk restored | 43, 32, 28 | 97, 23, 46 |
| Leader partitioned | 266, 228, 347 | 259, 246, 282 |
| Ingress killed | 615, 602, 463 | 449, 511, 403 |
| Leader paused | 321, 412, 218 | 246, 232, 228 |
| Follower's disk wiped | 75, 57, 58 | 47, 61, 97 |
| Full restart | 3.48, 3.51, 2.96 s | 3.17, 3.09, 3.31 s |

All 18 scenario runs exited with 0 and had no violation, but none could judge `spread` or `punctual_refusal`. Two runs of `faults` before left
further promises unjudged.

## What got better

- The failure of one node refused 28,714 to 169,858 orders in each run of `faults` before, and at most 20 after.
- The gain in `peak` was 0.94 to 0.95 before and 0.97 to 0.99 after. Its latency p50 was lower in all three pairs, but the medians differ by less than the range of the runs before.
- `faults` had reported-bound inversions in two runs before and in none after.
- None of the nine warm-ups after refused an order as `OVERLOADED`; two of the nine before did. The [cold start that shed up to 200,000 orders](bugs/cold-start-is-shed.md) occurred on neither commit, so these runs do not test its fix.
- A killed ingress's outage was shorter in all three pairs. The ranges overlap, and the code before took 328 to 513 ms in [earlier runs](cost-of-speed-work.md), so this is no proven gain.

## What may have got worse

The ranges overlap for each of these, and no cause is traced.

- `peak-baskets` refused more orders as `WINDOW_CLOSED` in all three pairs, at most 1,630 of about 24 million.
- In pairs 2 and 3, where the wait was higher after, `peak-baskets` and `faults` had a higher latency p99, spread p99 and share marked late. So did `peak` in pair 3. In pair 1 all were lower.
- The most refusals in a full restart, 3.7 million, were in a run after. So were the fewest.

## When deliveries are late in `faults`

The share marked late had [doubled earlier](cost-of-speed-work.md#what-got-worse), and is still 2 to 3%. In every run, six of the 48 seconds hold 78 to 88% of the late
deliveries. They are nearly always those of the leader's partition (16), the killed ingress (22), the leader's pause (26) and the recovery from the
full restart (45 to 47). The runs before the doubling have no such series, so its cause remains unknown.

| Run | Late deliveries | The three worst seconds, with their counts |
|---|---|---|
| 1, before | 22,157 | 47: 4,006; 16: 3,680; 46: 3,219 |
| 1, after | 13,381 | 26: 2,657; 46: 2,651; 22: 2,136 |
| 2, before | 13,273 | 46: 3,324; 47: 3,130; 16: 1,177 |
| 2, after | 16,819 | 46: 3,562; 47: 2,827; 45: 2,474 |
| 3, before | 12,057 | 45: 2,645; 46: 2,369; 16: 2,153 |
| 3, after | 19,337 | 16: 4,511; 26: 4,065; 46: 2,473 |
