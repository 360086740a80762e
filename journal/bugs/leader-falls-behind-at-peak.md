# The leader falls behind at the peak rate with 2,000 gateways, or with results

Found in [the project's own benchmark runs](../../docs/reference/performance.md#other-loads) of 0.4.0, and repeated by a model on another machine.

**Symptom.** At 2 million orders a second, `many-gateways.toml` refused 5 to 32% as `OVERLOADED`, with a p50 of 0.2 to 1.4 s. With 600 gateways, [200,000 results a second](../private-results.md#results-beside-the-peak-load) raise the p99 to 273 to 396 ms, against 21 to 179 ms.

**Cause.** With 2,000 gateways, the slowest batches all waited for the leader's sequencer thread. With results the time is lost before the merge, and the cause is unknown.

**Attempts.** A `MIN_LOOKAHEAD_NS` of 9 ms still refused 0 to 22% in six runs. With the JVM's default trap limits as well, three runs refused nothing, but kept a backlog of 0.6 to 0.9 s. Neither change was kept.

[The leader now needs about a third less CPU time](../leader-merge-cost.md#the-whole-system). With 2,000 gateways, three runs refused 0.002, 6.0 and 0%, all as `WINDOW_CLOSED`, with a p50 of 118 to 165 ms. Most of the slowest batches then waited for the benchmark's gateways.

With results, the p99 is now [no higher than without](../private-results.md#after-the-changes-of-050). Twice the peak rate without a fifth of each CPU still refuses 2 to 17%.

**Test.** No expected failure, because the simulation misses no target at the measured costs. `LeaderCapacityTest` runs the whole cluster in virtual time, with each order standing for 100. The replicas lose a fifth of their CPU time
in stalls of 1 to 4 ms, and nothing may be refused or wait for over 100 ms. These figures are from one seed of its first version, which stalled each replica independently:

| Orders a second | The sequencer's cost for an order | Refused | Outcome p50 / p99, ms |
|---|---|---|---|
| 4 million | 180 ns, [as on a real leader](../leader-merge-cost.md#what-stands-in-the-way) | 0 | 27 / 45 |
| 4 million | 189 ns, the inverse of the 5.3 million that a real leader acknowledged | 0 | 34 / 90 |
| 4 million | 200 ns, which is all of the remaining CPU time | 0 | 75 / 167 |
| 2 million | 234 ns: 180, times the ratio of 2,000 gateways to 600 in `bin/leader-benchmark` | 0 | 18 / 32 |

So the flow control sheds nothing while the thread has capacity. The real runs were within a tenth of that capacity, or waited for the benchmark's gateways. A test with a cost above 200 ns would fail whatever the
service did, also after its code had become faster. The model has 30 gateways, and its scaled orders never fill a batch.
The [simulation's costs](../overload-simulation.md) for batches of 2,000 gateways did not show it either: near the capacity, the slowest outcome took 81 and 90 ms against 57 and 58, and nothing was refused.
