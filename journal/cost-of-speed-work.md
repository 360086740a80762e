# What the work on speed and overload changed at the peak rate

e0486031, before that work, alternated with a later commit on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Each run is `bin/bilbrook bench` on a scenario; the peak was shortened to 15 s, and the peak with baskets to 12 s.
**The host was noisy, and calmed down during the rounds, which favours the later commit: it ran second.** These runs therefore show neither a gain nor a loss of latency. Times are p50 / p99 in ms, with the seconds that the vCPUs lost to their host in brackets.

| Scenario | Later commit | Before | After |
|---|---|---|---|
| The peak | 02bcf5a1 | 7.1 / 12.5 (0.5) | 14.8 / 174 (34); 119,026 refused as `OVERLOADED` |
| | d8444eb7 | 359 / 623 (518) | 18.6 / 101 (139) |
| | | 17.9 / 70 (97) | 11.7 / 75 (46) |
| | | 8.2 / 29 (14) | 6.9 / 13.3 (5) |
| With baskets | 02bcf5a1 | 19.2 / 36 (6) | 19.7 / 48 (9) |
| | d8444eb7 | 49 / 217 (135) | 40 / 179 (107); the stricter checker failed it for `spread` |
| | | 40 / 148 (99) | 9.3 / 30 (24) |
| | | 16.4 / 35 (7) | 7.7 / 26 (3) |
| `faults.toml` | 02bcf5a1 | 8.9 / 118 (8) | 7.1 / 24 (2) |

In that pair of `faults.toml`, a killed leader cost 180 ms before and 204 after, and the full restart 3.3 and 3.1 s. All other runs exited with 0.

**Possibly worse.** With baskets, more deliveries were marked late afterwards in three of four pairs: 3.1 against 1.7% in the quietest.

On a machine that also ran builds, two runs of `faults.toml` had participants that fell seconds behind from the start. The earlier commit's participants also fell behind under steal time, so we made no change.
