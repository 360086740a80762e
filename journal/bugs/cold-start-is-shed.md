# A cold cluster shed the first second of the peak load

Found by a developer (a model), in [alternating runs](../cost-of-speed-work.md#what-got-worse) and in [the full job](../full-job.md#eighth-question).

**Symptom.** Two of five runs of `peak.toml` refused 119,026 and 196,758 orders as `OVERLOADED`, the second on a quiet host and all in its warm-up. The earlier build refused none in those pairs. Three of four runs of the full job shed 0.1 to 1.2% of their warm-up.

**Cause.** [The threshold](../overload-capacity.md) is a time at the measured capacity, which an idle cluster has not measured. The allowance for a burst is gone after 100 ms, and any load is then a surge.
A trace of real processes on a busy host, at a step to only 8 MB/s, showed it: a worker started to shed with a backlog of about 450 KB that was 100 ms old, at a measured capacity of 1 MB/s. That backlog was gone 90 ms later.

**Fix.** `ColdPeriod` allows an excess of 750 ms at the measured capacity, and at least 8 MiB, in a worker's first second of load under each leader. The allowance falls to 0 in the next 500 ms.

| Option that was not built | Why not |
|---|---|
| The grace of a failover, which has no such limit | Twice the capacity would queue for over 1 s, and ten times for 3 s |
| No overload until the backlog is 300 ms old | The same, for a surge |
| Count the first MiB or more as cold, without a time | A real surge after a few seconds of ordinary load would be answered late |

Exempting the backlog at the end of that second, like that of a stall, was built first. A surge that had started in it was then still not shed a second later. A decay of 1 s failed the same test.

**Cost.** A real excess in that second is answered after about 1 s instead of 0.5, or after 8 MiB for each worker if that takes longer.

**Not covered.** A step after a trickle of over 256 KiB counts as a surge on a warm cluster. [Three runs of `peak.toml`](../cost-of-fixes-at-the-limits.md) with the fix shed nothing, but neither did three without it.

**Test.** `ColdStartTest` makes each order two and four times as costly for the replicas in the first second.
