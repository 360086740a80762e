# One replica's oscillator set the rate of market time

Fixed, except on congested links. Found by an independent model tester of the clocks.

**Symptom.** The reference's oscillator became 200 ppm faster. After 40 s market time was 6.9 ms ahead, and median declared bounds had risen from 145 µs to 1,160 µs.

**Cause.** There were two. The reference limited the change of its slew against its *own* oscillator to 2 ppm a second. And `RateFilter` took each block's excess for a jump of the offset, so it hardly learned a new rate.

**Fix.** The limit applies against each replica's oscillator, and market time takes the median. `RateChangeDetector` sums the offset's movement beyond the estimated rate until noise and the path cannot explain it. Three similar sums in a row count as a change of the rate.

**Failed attempt.** Counting three jumps of the filter in a row passed the simulation, but the fix's model tester still measured 108 ppm on real processes. There a block's round trip often differs, and the filter absorbs each block's excess as a change of the path.

**Result.** In simulation, changes of 40 to 400 ppm move market time by under 400 µs in all, and its rate is within 20 ppm after 8 s. Before, six of the eight cases failed, two of them on a replica that was not the reference.

## Congested links

A model tester's rerun at a load average of 160 moved market time by 3.0 ms in 40 s; the next one moved it by 0.2 ms. The service can cause that. Each of the detector's three sums must exceed the links' noise, and until then market time has the reference's rate.

| Each probe waits for up to | Movement after 40 s, for each simulated seed | With two sums of 2.5 deviations, instead of three of 4.25 |
|---|---|---|
| 4 ms | 2.8 and 1.3 ms | 0.6 and 1.0 ms |
| 8 ms | 5.6 and 6.6 ms | 2.4 ms, for the first seed |

The faster detector was not kept: it still misses the limit, and one jump of a path can span two sums. Not tried: a change between a host's wall clock and its oscillator could reopen its links' filters at once, but so would every slew of a time daemon.

**Test.** `changeOfReferenceOscillatorIsOutvotedOnCongestedLinks` is an expected failure. `TimeSynchronizerTest.changeOfOneOscillatorDoesNotChangeRateOfMarketTime` and `changeOfReferenceOscillatorIsOutvotedOnUnsteadyLinks`.
