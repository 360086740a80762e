# Strict reported bounds break at a clock repair

**Open.** Found by an independent model tester.

**Symptom.** With `strict_reported_bounds`, a clock that is 400 µs fast and reports 500 µs signals a step to the true time, and then reports 20 µs. Its next orders are up to 363 µs late, without a flag.
In 30 repairs, 13 pairs were inverted beyond their reports. Declared bounds hold.

**Cause.** The order before the step keeps its error of 400 µs, because [the frame of a step has no correction](strict-bounds-at-step.md). A gateway's times ascend, so the ingress or `SequenceRule` raises the next orders to that time, beyond their narrower report.

**Attempts.** None was implemented. Keeping both the gateway's sequence and the narrower report requires an earlier time for the order before the step.
A general rule that lets a later order advance an earlier one [lets bursts win races](bursts-win-races.md).

**Test.** An expected failure in `BurstOrderingTest`.
