# One firm's wrong probes delayed every order

**Found** by an independent model tester of firms and bad input.

**Symptom.** Readings that gained 60 ms a frame for 2 s added 9 ms to every order, also after the firm's revocation and a failover.

**Cause.** The filter lagged behind the readings, and that lag was published as a shape offset of 20 ms. Every batch waits for the largest shape
offset less its penalty, and no entry ever left the model.

**Fix.** The jitter's shape is centred, a penalty is at least the shape offset less 250 µs, and
[gateways that have left are removed](large-model-stalls-new-leader.md).

**Test.** `ClockPenaltyTest.racingReadingsHardlyHoldBatchesBack`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
