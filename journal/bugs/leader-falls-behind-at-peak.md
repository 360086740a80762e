# The leader falls behind at the peak rate with 2,000 gateways, or with results

Found in [the project's own benchmark runs](../../docs/reference/performance.md#other-loads) of 0.4.0, and repeated by a model on another machine.

**Symptom.** At 2 million orders a second, `many-gateways.toml` refused 5 to 32% as `OVERLOADED`, with a p50 of 0.2 to 1.4 s. With 600 gateways, [200,000 results a second](../private-results.md#results-beside-the-peak-load) raise the p99 to 273 to 396 ms, against 21 to 179 ms.

**Cause.** With 2,000 gateways, the slowest batches all waited for the leader's sequencer thread. With results the time is lost before the merge, and the cause is unknown.

**Attempts.** A `MIN_LOOKAHEAD_NS` of 9 ms still refused 0 to 22% in six runs. With the JVM's default trap limits as well, three runs refused nothing, but kept a backlog of 0.6 to 0.9 s. Neither change was kept.

[The leader now needs about a third less CPU time](../leader-merge-cost.md#the-whole-system). With 2,000 gateways, three runs refused 0.002, 6.0 and 0%, all as `WINDOW_CLOSED`, with a p50 of 118 to 165 ms. Most of the slowest batches then waited for the benchmark's gateways.

With results, the p99 is now [no higher than without](../private-results.md#after-the-changes-of-050). Twice the peak rate without a fifth of each CPU still refuses 2 to 17%.

**Test.** None. The limit is the CPU time of one thread, and virtual time does not pass while it computes.
The [simulation's costs](../overload-simulation.md) for batches of 2,000 gateways did not show it either: near the capacity, the slowest outcome took 81 and 90 ms against 57 and 58, and nothing was refused.
