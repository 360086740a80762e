# The clock filter misreads some path changes

Open. These cases passed with the detectors that [the filter](clock-filter.md) replaced. Each test is an expected failure.

| Case | Effect | Test |
|---|---|---|
| One gateway's route becomes shorter and uneven | The baseline restarts on the new route, and a correction of 24 µs is lost | `MarketFitTest.shorterDownlinkKeepsCorrection`, `shorterAndSkewedRouteKeepsCorrection` |
| A worker's only firm has a path without a sharp floor | A good clock is up to 127 µs wrong, in at least 2 of 100 seeds | `ClockDegradationTest.softDelayFloorDoesNotMakeGoodClockWorseInRareCase` |
| A clock without raw time is repaired by a slew, under shared jitter | It is still flagged 5 s later | `SlowBaselineTest.repairLargerThanTrackedShiftEndsFlag` |
