# The peak still collapses under steal time

**Open.** Three alternating runs each of `peak.toml`, with a retention of 1 GiB, before and after session tags and participants that do their own work.

| Commit | vCPU wait, s | Latency p50 / p99 | Refused | Needless disconnects; leader changes |
|---|---|---|---|---|
| 280beb5b | 501; 222 | 2.5 s; 5.1 s | 23%; 38% | 2,749, 0; 2,360, 1 |
| 46b4a3a3 | 268; 200 | 4.0 s; 2.8 s | 43%; 24% | 1,297, 3; 364, 0 |
| 280beb5b | 0.5 | 6.0 / 20.1 ms | 0 | 0 |
| 46b4a3a3 | 0.4 | 6.3 / 21.4 ms | Under 0.0001% | 0 |

The window was the slow stage, at 1.5 to 3.6 s. The cause is not examined. Other hosts with waits of 117, 284 and 460 s held the rate, with a p99 of 116 to 214 ms, so the wait's total does not predict it.
The CPU simulation does not show it.
