# A pause of over 10 s flagged good clocks

Found in the system simulation, while searching for the cause of [refusals after long outages](unexplained-benchmark-failures.md).

**Symptom.** After every host was paused for 27 s, four of four clocks with true reports were flagged `BOUND_REFUTED` for 1 s. One was corrected by 307 µs.

**Cause.** The rate of a gateway's oscillator was integrated over at most 10 s between two probes. The rest looked like a step of its clock.

**Fix.** The limit is gone. A false monotonic time contradicts causality, which already restarts the integral.

**Cost.** An error of the learned rate also counts over the whole pause, by 1 µs a second for each ppm.

**Test.** `GoodClockTest.longPauseOfFreeRunningMonotonicClockFlagsNoClock`.
