# `BACKDATING` outlasted its cause on a quiet gateway

**Found** by an independent model tester of the clocks.

**Symptom.** At two honest orders a second, the flag and a penalty of 1 ms were still there after 30 s.

**Cause.** Recovery counted 25 ms intervals that had orders, so it took up to 120 orders.

**Fix.** The time between two orders counts if both are younger at sending than the excess, and so cannot have been backdated by it.
Idle time alone does not count, and neither does the mere absence of an overlap, which a sparse backdater rarely shows.

**Tests.** `ClockPenaltyTest.backdatingFlagEndsAtLowOrderRate` and `idleTimeAndOneFreshOrderDoNotEndBackdatingFlag`.
