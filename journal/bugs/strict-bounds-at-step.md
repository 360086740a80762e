# Strict reported bounds broke at a clock step

Found by an independent model tester.

**Symptom.** With `strict_reported_bounds`, a clock that reported 500 µs stepped between +400 and -400 µs. Corrected times were up to 832 µs wrong, and pairs were inverted beyond their reports.

**Cause.** The latest probe limited the correction, which also applied to the frame's orders from before the step. The causal clamp came after that limit, and could undo it.

**Fix.** The limit comes last, and intersects those of the two probes around the frame's orders, or of all probes in a backlog. The first frame and a frame with a signalled step get no correction.

**Cost.** One frame at each step keeps its stamps' own error. [A step that narrows the report](strict-bounds-at-repair.md) needed another fix.

**Test.** `GatewayClockEstimatorTest.strictModeKeepsResidualWithinReportAcrossSteps`.
