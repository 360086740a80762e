# What the work on speed changed at 2 million orders a second

The question was whether the changes for higher rates made the required rate worse. **On a quiet host `peak` is unchanged
within its noise. `faults` had a lower latency in all three pairs. The spread is no better, and sometimes worse.**

## Method

`bin/bilbrook bench` ran alternately on e0486031 (before) and on a later commit (after), in three fresh virtual machines with 32
vCPUs of an AMD EPYC. `peak` was shortened to 15 s, and `peak-baskets` to 12 s with its surge at 8 s. "After" is 02bcf5a1 in pairs
A, d8444eb7 in pairs B and fe98c94f in pairs C. It includes the changes to the load generator and the stricter checker.

The hosts had other tenants. "Wait" is the time for which all vCPUs together waited for the host during a whole run, of about
2,100 vCPU-seconds (3,800 for `faults`); in pairs B it is the guest's steal time. It fell from each run of B to the next, which
favours "after". Every run is listed, as before → after. Times are in milliseconds unless marked.

| Scenario, pair | Wait, s | Latency p50 | Latency p99 | Spread p99 | Marked late, % |
|---|---|---|---|---|---|
| `peak` A | 0.5 → 33 | 7.1 → 14.8 | 12.5 → 174 | 2.0 → 66 | 0.2 → 11 |
| `peak` B1 | 518 → 139 | 359 → 18.6 | 623 → 101 | 538 → 45 | 83 → 23 |
| `peak` B2 | 97 → 46 | 17.9 → 11.7 | 70 → 75 | 22 → 36 | 8.8 → 7.5 |
| `peak` B3 | 14 → 5 | 8.2 → 6.9 | 29 → 13.3 | 5.6 → 3.5 | 1.1 → 0.4 |
| `peak` C | 0.4 → 1.0 | 8.0 → 7.6 | 23 → 13.1 | 4.3 → 2.4 | 0.7 → 0.3 |
| `peak-baskets` A | 5.5 → 8.8 | 19.2 → 19.7 | 36 → 48 | 8.9 → 10.9 | 5.1 → 13 |
| `peak-baskets` B1 | 135 → 107 | 49 → 40 | 217 → 179 | 104 → 128 | 46 → 60 |
| `peak-baskets` B2 | 99 → 24 | 40 → 9.3 | 148 → 30 | 67 → 10.9 | 31 → 6.1 |
| `peak-baskets` B3 | 7 → 3 | 16.4 → 7.7 | 35 → 26 | 6.6 → 7.4 | 1.7 → 3.1 |
| `faults` A | 7.9 → 2.0 | 8.9 → 7.1 | 118 → 24 | 2.3 → 1.2 | 1.2 → 2.3 |
| `faults` C1 | 27 → 35 | 11.1 → 9.8 | 323 → 292 | 1.8 → 4.5 | 1.7 → 3.6 |
| `faults` C2 | 20 → 1.1 | 14.2 → 7.5 | 410 → 72 | 2.2 → 1.8 | 1.1 → 2.3 |

| Outage in `faults` (A, C1, C2) | Before | After |
|---|---|---|
| Leader killed | 180, 226, 172 | 204, 241, 207 |
| Follower's old disk restored | 35, 45, 87 | 29, 443, 34 |
| Leader partitioned | 262, 343, 305 | 277, 365, 266 |
| Ingress killed | 654, 640, 712 | 513, 509, 328 |
| Leader paused | 255, 236, 317 | 213, 252, 264 |
| Follower's disk wiped | 75, 91, 394 | 61, 65, 70 |
| Full restart | 3.32, 3.51, 4.03 s | 3.13, 3.71, 3.39 s |

One run exited with 1: `peak-baskets` B1, after, for its spread; no stall explained 461 of its 5,311 misses. Each of the other 23
exited with 0, but could judge neither `spread` nor `punctual_refusal`.

## What got worse

No cause is traced for any of these.

- The share marked late doubled in all three pairs of `faults`, and rose in three of four pairs of `peak-baskets`.
- A killed leader's outage was 15 to 35 ms longer in all three pairs. Three later traces on a busy machine could not resolve so small a difference. In each, the killed process's sockets closed after about 300 ms, so
  `election_timeout` detects the failure. The new leader then took 67 to 170 ms to its first outcome, in which its thread had gaps of 20 to 100 ms. In one trace that process loaded 78 classes, mostly lambdas of the registry, the topology and the membership.
- Two of five runs of `peak` refused orders as `OVERLOADED` after: 119,026 in A, and 196,758 in C, all in the warm-up and on a
  quiet host. The runs before refused none in those pairs. The warm-up's refusals were not kept for pairs B.

## What was suspected and not reproduced

On a busy development machine, participants fell seconds behind in `faults`, and the second fault stopped the market for 18 s.
Neither happened in these three runs. Participants fall behind when the host takes CPU time away, and did so before the changes
too (`peak` B1).
