# A noisy clock with very dense traffic loses races

**Open.** Found by an independent model tester. It is a cost of [the rule for bursts](../bursts.md), which 0.4.0 did not have.

**Symptom.** The target is 8% of six-way ties. In `BurstRace`, a clock with 500 µs of jitter wins 7.8% at 20,000 orders a second, and 1.3% at 40,000.

**Cause.** The running maximum delays its orders by more than the 250 µs that a model may compensate, because every batch waits for the largest compensation.

**Unexplained.** On an overloaded host, a clock with 200 µs of jitter won 4.4% at 16,000 orders a second, where `BurstRace` gives 15%. The host's stalls probably acted as [pauses](pauses-remove-compensation.md),
but the run was not repeated after that fix. Another run had a median penalty of 5 ms and won 0.5%; its flags were not recorded.

**Attempts.** None. A higher limit would delay every firm's orders.

**Test.** An expected failure in `BurstRaceTest`.
