# Signalled steps let a noisy clock win races under strict reported bounds

Fixed. Found by an independent model tester. It was a regression from [the fix for clock repairs](strict-bounds-at-repair.md), and was never released.

**Symptom.** With `strict_reported_bounds`, a clock with 80 µs of uniform jitter and a true report never stepped, but signalled a step in every frame. With 10 orders in each race, it won 63% of six-way ties, against 50% without signals. It was not flagged.

**Cause.** At a signal, any decrease between two readings counted as a backward step, so jitter did in half of the frames. `StampRepair` then gave a burst's first order the minimum of the later stamps.

**Fix.** The decrease must exceed twice the jitter's extent, and twice the largest recent outlier. [Signals cannot hide that jitter](frequent-steps-flag-clock.md).

**Cost.** A repair within that limit lowers no stamp, so the orders directly after it can be late by up to the step. The limit is about 9 deviations of the jitter.

**Test.** `RepairStepTest`. Without the fix, up to 2,501 of 5,000 frames counted as repairs.
