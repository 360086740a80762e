# A quietly drifting clock is misordered until it is flagged

Found in benchmark runs; see [offset estimation](offset-estimation.md) and [flags in backlogs](flags-in-backlogs.md).

**Symptom.** A clock that drifted beyond its report kept its narrow bound until the flag, which took up to 4.6 s. Its penalty lagged by seconds more.

| Cause | Fix | Test |
|---|---|---|
| The bound waited for the filter, which needs several times the path's noise | It also covers the [proven shift](bug-good-clocks-leave-reported-bounds.md) that the filter has not followed, from 15 µs and half the report on, once the baseline has 4 s of probes | `KnownClockIssuesTest.quietDriftStaysWithinDeclaredBounds` |
| Behind a noisy uplink, a slow clock that causality had refuted was corrected only to the edge of its bracket | It is corrected by at least its proven shift | `GoodClockTest.refutedSlowClockIsCorrectedBehindNoisyUplink` |
| Outside a backlog, a penalty waited for a full model, which takes up to 1 s. Its growth waited for the model interval | A new flag, or growth by a quarter, revises the penalty at the summary's market time | `PenaltyDelayTest` |
| The histogram of the jitter's shape forgot over thousands of readings | It restarts when the deviation has grown fourfold | `JitterPenaltyTest` |

**Cost.** A revision takes about 1 ms of the sequencer's thread, at most once in 100 ms. Healthy gateways' bound ratios in `simulate` are unchanged. In three recordings from overloaded hosts, 0.06 to 1.1% of good clocks' frames got a wider bound.

**Still open.** A clock that falls behind by x lengthens its uplink transits by x, and shortens its downlink transits by x. While every downlink
probe queues for longer than x, a right clock with a longer uplink queue and a shorter downlink queue gives the same probes. Covering that would
widen every reporting gateway's bound to its queueing, and following it was the cause of the false flags. So the report is believed.

**Test.** `KnownClockIssuesTest.driftBehindStandingQueuesStaysWithinDeclaredBounds`, an expected failure.
