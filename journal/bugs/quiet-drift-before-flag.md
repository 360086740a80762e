# A quietly drifting clock is misordered until it is flagged

Found in benchmark runs; see [offset estimation](../offset-estimation.md) and [flags in backlogs](../flags-in-backlogs.md).

**Symptom.** A clock that drifted beyond its report kept its narrow bound until the flag, which took up to 4.6 s. Its penalty lagged by seconds more.

| Cause | Fix | Test |
|---|---|---|
| The bound waited for the filter, which needs several times the path's noise | It also covers the [proven shift](good-clocks-leave-reported-bounds.md) that the filter has not followed, from 15 µs and half the report on, once the baseline has 4 s of probes | `KnownClockIssuesTest.quietDriftStaysWithinDeclaredBounds` |
| Behind a noisy uplink, a slow clock that causality had refuted was corrected only to the edge of its bracket | It is corrected by at least its proven shift | `GoodClockTest.refutedSlowClockIsCorrectedBehindNoisyUplink` |
| Outside a backlog, a penalty waited for a full model, which takes up to 1 s. Its growth waited for the model interval | A new flag, or growth by a quarter, revises the penalty at the summary's market time | `PenaltyDelayTest` |
| The histogram of the jitter's shape forgot over thousands of readings | It restarts when the deviation has grown fourfold | `JitterPenaltyTest` |

**Cost.** A revision takes about 1 ms of the sequencer's thread, at most once in 100 ms. Healthy gateways' bound ratios in `simulate` are unchanged. In three recordings from overloaded hosts, 0.06 to 1.1% of good clocks' frames got a wider bound.

**Behind standing queues.** A clock that falls behind by x lengthens its uplink transits by x, and shortens its downlink transits by x. While every downlink
probe queues for longer than x, a right clock with a longer uplink queue and a shorter downlink queue gives the same probes. Following that was the cause of the false flags.
The bound now covers the filter's shift against the peers from the same threshold on, and the correction still needs a proof.

We simulated 20 markets of 12 gateways that report 45 µs. One drifts by 200 µs behind queues of 2 ms.

| The bound also covers | Orders beyond it, all paths queue | Only its own does | Good clocks' mean bound when all queue |
|---|---|---|---|
| The proven shift | 12,774 | 12,281 | 45.5 µs |
| **The filter's shift** | **145** | **801** | **45.9 µs** |
| The envelope's too | 145 | 698 | 60 µs |
| All queueing | 0 | 0 | 1,670 µs |

The mean bound in 40 markets of `GoodClockPropertyTest` grew from 541 to 565 µs. On `peak.toml` with a delay jitter of 150 µs, the bound ratio stayed at 1.31 and 1.53 (p50 and p99). Covering all
queueing raised it to 1.49 and 2.50.

**Fix.** The filter's shift missed a drift within the queue's noise, and in the first 1.6 s of a queue that the peers do not share. Every bound now [covers the causal bracket](../declared-bounds.md#an-unconditional-bound), which is the last row.

Steps have [their own entry](step-lost-in-new-baseline.md).

**Test.** `KnownClockIssuesTest.driftBehindStandingQueuesStaysWithinDeclaredBounds`, and `driftBehindOwnStandingQueueStaysWithinDeclaredBounds`.
