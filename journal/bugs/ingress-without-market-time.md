# An ingress that had lost market time kept its gateways and refused their orders

Found by an independent model tester of the clocks.

**Symptom.** After an ingress's monotonic clock lost 3 ms, as in a live migration, no gateway moved. About 3,800 orders of
correct clocks were refused as `CLOCK_OUT_OF_RANGE` in 2 s, and a few pairs broke their declared bounds.

**Cause.** The worker latched that it had market time, and judged stamps with an unsynchronized node's bound of 1 s. It also
reported doubt to the leader only while it was synchronized, so that a starting ingress would not be excluded.

**Fix.** A worker without market time ends its sessions before its next poll, and closes no slot. It reports doubt if it has
ever had market time, so the leader hands its gateways over.

**Cost.** With a single ingress, gateways are logged off until it has market time again.

**Before the node detects its jump.** That takes its next probes, about 15 ms. Three readings in that time flagged a gateway's clock, and its orders
were placed by the wrong time. An independent model tester of the fix counted 5, 0 and 11 pairs beyond their declared bounds in three runs.

A probe that contradicts the causal bracket shows only that one of two monotonic clocks has jumped. `JumpTracker` now keeps the correction and
the status, with a bound that covers both cases, until another firm's later probe shows no jump, or for 100 ms. The cost: if the host of a worker's only firm
jumps, its correction and flag come 100 ms later, at most once a second.

**Tests.** `LostMarketTimeTest` and `GoodClockTest.undetectedJumpOfMarketTimeMovesNoOrder`.
