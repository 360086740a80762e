# A change of the market offset inverted honest orders

Found by an independent model tester of the clients' record.

**Symptom.** With the service hosts' wall clocks drifting by 19 ppm, the market offset moved by 390 µs every 20 s. Each step inverted orders
by up to 358 µs beyond their reported bounds, also under `strict_reported_bounds`.

**Cause.** Each gateway took the step at its own next frame.

**Fix.** Corrections approach a new offset at 100 ppm, so frames that are 20 ms apart differ by 2 µs. Bounds cover the remaining distance.

**Cost.** For a change of over 300 µs, bounds stay wider for more than the earlier 3 s.

**What remains.** A change of over 1 ms, and a worker's first offset, still apply at once. A worker that starts during the approach differs
from the others by the remaining distance. Declared bounds cover both.

**Test.** `GoodClockTest.changeOfMarketOffsetStepsNoCorrection`.
