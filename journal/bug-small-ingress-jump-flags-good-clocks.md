# A jump of under 1 ms in an ingress's clock flagged its good clocks

Found by an independent model tester of the clients' record.

**Symptom.** A jump of 300 or 500 µs in an ingress host's `CLOCK_MONOTONIC_RAW` flagged all ten of its gateways `BOUND_REFUTED` for about 1 s. Declared bounds held.

**Cause.** A node detects only a jump of over 1 ms, and corrects a smaller one as an error of its estimate. Meanwhile its bound on market time was too small, so
causality refuted every report, and moved the orders by almost the whole jump.

**Fix.** A movement of over 100 µs that the worker's firms have proven together in the last 3 s counts as uncertainty of market time, up to 1.5 ms. A gateway with peers waits up to 250 ms for that
proof, instead of 100 ms, before a jump counts as its own. Another firm's steady probe still ends the wait at once.

The allowance lasts 3 s, and needs 60 s without a shared movement before it. While it lasts, reporters' bounds cover their causal brackets.

**Failed attempts.** An allowance that decayed within 2 s ended before the node had corrected a jump of 900 µs. One that every movement renewed let two firms that
slewed together between 0 and 600 µs stay unflagged, and leave their declared bounds. An independent model tester of the clocks found that.

**Cost.** If most firms of a worker step together, causality flags them up to 3 s later. Causal bounds are wider by the movement for that time.

## A worker's only firm, and a second jump

**Cause.** These get no allowance, so they depend on the node's bound. `OscillatorTracker` combined minima from both sides of the jump. It followed only part of the jump, over two blocks, and took the
rest for a shorter round trip. After a simulated jump of 500 µs, the node's error exceeded its bound by 420 µs at first, and by 55 µs from 150 ms on.

**Fix.** A transit that is negative beyond the drift bound proves a jump. The tracker steps its offset at once, by the smallest amount that restores causality, and discards the block's earlier minima. The node's bound covers its error within 30 ms.

**Failed attempt.** The first step also added the link's minimum half round trip, which is stale when a delay has just ended. An independent model tester of the clocks started an ingress
behind 10 to 20 ms of slightly asymmetric delay, and then ended the delay. The offset stepped by the whole delay, so the ingress lost market time and dropped its gateways, and 107 to 206 orders were refused as
`WINDOW_CLOSED`, in 4 of 17 runs. The smallest causal step cannot exceed the estimate's error.

**Cost.** The link's bound is wider by the jump for up to 100 ms.

**Still open.** The reference replica's host defines market time, so an ingress on it has a bound of 0 after a jump too. Its only firm's probes equal those of a firm whose own clocks jumped, which must be flagged.
The tracker also cannot prove a jump that is shorter than its link's one-way delay.

**Tests.** In `TimeSynchronizerTest`: `boundCoversSmallJumpOfOwnClock` and `endOfDelayPresentAtStartKeepsNodeSynchronized`.
In `GoodClockTest`: `smallJumpOfMarketTimeFlagsNoClock`, `repeatedJumpsWithinLaterBoundOfMarketTimeFlagNoClock`,
`sharedOscillationOfOneWorkersFirmsIsFlaggedAndWithinBounds`, and `smallJumpOfMarketTimeDoesNotFlagOnlyFirmOfWorker`, an expected failure.
