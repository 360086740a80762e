# Frequent signalled steps get a clock with true reports flagged

**Open.** Found by an independent model tester, in one run on an overloaded host.

**Symptom.** With `strict_reported_bounds`, a clock alternated every 100 ms between 400 µs fast with a report of 500 µs, and right with a report of 20 µs. It signalled each step.
77,824 orders were flagged, and 22,626 pairs were inverted beyond their reports. With a step every 400 ms, only [the repairs](strict-bounds-at-repair.md) inverted pairs.

**Cause.** Unknown; the flag was not identified. A signal within 64 probes of another [restarts nothing](bursts-win-races.md), so such steps may count as jitter.

**Attempts.** None.

**Test.** None.
