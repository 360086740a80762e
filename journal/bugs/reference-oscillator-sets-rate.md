# One replica's oscillator set the rate of market time

Fixed. Found by an independent model tester of the clocks.

**Symptom.** The reference's oscillator became 200 ppm faster. After 40 s market time was 6.9 ms ahead, and median declared bounds had risen from 145 µs to 1,160 µs.

**Cause.** There were two. The reference limited the change of its slew against its *own* oscillator to 2 ppm a second. And `RateFilter` took each block's excess for a jump of the offset, so it hardly learned a new rate.

**Fix.** The limit applies against each replica's oscillator, and market time takes the median. `RateChangeDetector` sums the offset's movement beyond the estimated rate until noise and the path cannot explain it. Three similar sums in a row count as a change of the rate.

**Failed attempt.** Counting three jumps of the filter in a row passed the simulation, but the fix's model tester still measured 108 ppm on real processes. There a block's round trip often differs, and the filter absorbs each block's excess as a change of the path.

**Result.** In simulation, changes of 40 to 400 ppm move market time by under 400 µs in all, and its rate is within 20 ppm after 8 s. Before, six of the eight cases failed, two of them on a replica that was not the reference.

**Test.** `TimeSynchronizerTest.changeOfOneOscillatorDoesNotChangeRateOfMarketTime` and `changeOfReferenceOscillatorIsOutvotedOnUnsteadyLinks`.
