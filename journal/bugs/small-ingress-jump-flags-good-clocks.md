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

## A jump between a gateway's one-way delay and its round trip

**Cause.** With the [filter](../clock-filter.md), only disjoint brackets counted as a jump. A shorter one left a sliver of the old bracket, which excluded the report, so a distant clock was flagged within three probes, before its worker had voted.

**Fix.** On a path with a sharp floor, a probe that excludes the middle of the path starts the wait for the vote. If its round trip is the usual one, it also moves the filter and restarts the brackets.

| Attempt | Result |
|---|---|
| Only the wait | The filter took the jump for a new floor, so a worker with only distant firms had no vote, and flagged them after the wait |
| A jump without restarting the bracket | The stale end excluded the new middle, so every probe was a jump |
| Every excluded middle as a jump | The end of a queue looks alike. 18 tests failed, with good clocks moved by up to 4 ms |

The trace also showed a runaway of the worker's common offset, by 55 µs a block. With raw time, each clock took that offset's movement for a new route, and so cast the same vote again. A route now excludes it.

`sweep --case 'ingress*' --markets 4 --seed 3001` went from 10 false flags and 517 orders outside their bounds to none of either. Its accuracy is unchanged, and so was that of ten other cases with noise, queues, routes and slews.
A jump below a gateway's one-way delay still moves its orders for a moment: by 75 µs for one of 200 µs.

## A jump while no time probe is answered

**Cause.** The wait for the vote ended after two blocks, although the node's bound covers a jump only once a time probe has returned. A worker's only firm was then flagged, and its orders moved.

**Fix.** The wait also lasts until another host has verified the node's time, or for the 3 s after which it tracks none.

**Cost.** While no time probe is answered, a jump of a gateway's own raw clock is corrected and flagged up to 3 s later. Its declared bounds cover it, and a step between its host's clocks applies at once.

**Test.** `UnverifiedJumpTest.jumpNeitherFlagsNorMovesWorkersOnlyFirm`.

## Limits

Two cases are [limits in principle](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path). The probes of a worker's only firm under a jump of its ingress equal those of a firm whose own clocks jumped, which must be flagged.
A clock that most peers leave sends the probes of one that missed their repair, so `sweep --case common-step` counts about 25 false flags in each market. Leaving it unflagged was rejected: its times are moved beyond its report, which its firm must learn.

**Tests.** In `TimeSynchronizerTest`: `boundCoversSmallJumpOfOwnClock` and `endOfDelayPresentAtStartKeepsNodeSynchronized`.
In `GoodClockTest`: `smallJumpOfMarketTimeFlagsNoClock`, `repeatedJumpsWithinLaterBoundOfMarketTimeFlagNoClock` and `jumpOfMarketTimeWithinRoundTripFlagsNoClock`.
In `ClockLimitTest`: `flagOfWorkersOnlyFirmEndsAfterJumpIsReversed` and `clockThatMostPeersLeaveIsCorrectedToTheirTimeWithEqualPenalty`.

`jumpOfIngressClockDoesNotFlagWorkersOnlyFirm` is an expected failure, for a jump that answered time probes do not show. Not traced: 16 good clocks were flagged during a stall in [the full job](../full-job.md#sixth-question).
