# Race penalties broke `strict_reported_bounds`

**Found** by an independent model tester of the clocks.

**Symptom.** A noisy clock with a true report of 151 µs got a penalty of 100 µs, which inverted orders 243 µs apart.

**Cause.** The setting limited corrections at the ingress, but the leader's penalties did not know it.

**Fix.** In strict mode, the summary of a gateway with an unrefuted report waives both the degraded and the jitter penalty. A smaller
penalty would not do: on a path longer than the report, a stamp can already be at the report's edge.

**Cost.** In strict mode, a noisy clock with a true report keeps its advantage in races of many firms.

**Test.** `ClockPenaltyTest.strictModePenalizesOnlyWithoutTrueReport`.
