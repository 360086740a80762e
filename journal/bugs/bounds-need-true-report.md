# A declared bound needed a true report around an unverified jump

Partly fixed. Found by an independent model that listed the promises: the guarantee asks only for honest stamps, and two other pages asked for more.

**Symptom.** An ingress's clock jumped by 1.8 ms, and an honest order was 1.8 ms from its true time with a declared bound of 0.1 to 0.2 ms. Its clock had no true report.

| Case | Cause | Fix |
|---|---|---|
| The gateway logs on between the jump and the next time probe's answer | [The allowance for a jump](ingress-jump-breaks-declared-bounds.md) needs a bracket from before it | Until a session has a verified probe, the allowance is its maximum of 4 × `max_window` |
| No time probe was answered for 3 s | The node then counts as having no remote peer, which ended the allowance | It ends only if a majority of the replicas shares the node's clock |
| The probes return after a loss of over 2 s. A model tester showed this on real processes after the two fixes above: 32 orders were 1.8 ms early with bounds of 0.5 ms | A reconnected link learns the jumped offset and verifies the time at once. The node's bound covers the jump only from its next update with a reference: up to 10 ms later, or never while only other links are back | The verified time that ends the allowance stands still until that update |

**The same mistake elsewhere.** A time that was recorded without a remote peer could never be verified once one appeared. The allowance then grew with the gateway's drift for the rest of the session,
and the orders of a clock that was out of range at that moment got no outcome. `ClockRangeCheck.computeMinVerifiedTimeNs` now serves both.

**Cost.** On separate hosts, a session's bounds are 20 ms wider from its first frame until the next time probe's answer. The order is unchanged. Holding the logon instead would delay every handover, and not cover a jump after it.

## Stamps that are noisier than the probes

The bound takes a clock's jitter from its probes. A stamp that is x later than the clock's readings, on an order that waits x longer before its frame, has the bytes and the arrival time of an exact one.
An honest order may wait without limit, so no finite bound covers every x. A bound that reached back to the previous frame would cover orders that do not wait, but at 1 to 10 ms instead of 0.1 to 0.2 ms for every clock, since any report can be false.
That was not built. The case is [a limit](../../docs/concepts/limits.md#a-stamp-that-no-probe-describes), and the guarantee now states the condition.

**Tests.** `UnverifiedJumpTest`, of which five cases failed before, and `LostMarketTimeTest.jumpStaysUnverifiedUntilNodeBoundCoversIt`, of which all four did. `ClockLimitTest.stampThatIsNoisierThanProbesLeavesBoundByAtMostItsDeviation` tests the limit, and `stampThatIsNoisierThanProbesStaysWithinBound` is an expected failure.
