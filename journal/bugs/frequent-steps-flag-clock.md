# Frequent signalled steps got a clock with true reports flagged

Fixed. Found by an independent model tester, in one run on an overloaded host.

**Symptom.** With `strict_reported_bounds`, a clock alternated every 100 ms between 400 µs fast with a report of 500 µs, and right with a report of 20 µs. It signalled each step.
77,824 orders were flagged, and 22,626 pairs were inverted beyond their reports. With a step every 400 ms, only [the repairs](strict-bounds-at-repair.md) inverted pairs.

**Cause.** A signal within 64 probes of another [restarted nothing](bursts-win-races.md), so each step was a sample of the jitter. With a step in every 10 to 16 probes, as when a stalled host sends a frame every 10 ms, the jitter's scale grew until a step was no outlier.
In simulation the clock was then `BOUND_REFUTED` and `HIGH_DEVIATION`, and up to 309 µs miscorrected, with or without that setting.

**Fix.** A signalled outlier is a step, and no sample, unless the previous probe also signalled one. At least half of the readings thus still measure the jitter, so signals cannot hide it.

**Not covered.** A step in every probe cannot be told from jitter. Orders that were stamped between two steps without a probe are still refused, which flags the clock as `BOUND_BEYOND_WINDOW` for a moment.
That was the only flag in three runs of the tester's case on an overloaded host, on 0.5 to 3.3% of the orders. We blamed two steps without a probe, which was a wrong guess:
[one step and a switch from datagrams to the stream](step-refuses-resent-orders.md) suffice, and a second tester saw no such refusal without datagrams.

**Test.** `GatewayClockEstimatorTest.frequentSignalledStepsAreNoJitter`, and `signallingFrequentStepsHidesNoJitter` for the guard.
