# An ingress that had lost market time kept its gateways and refused their orders

Found by an independent model tester of the clocks.

**Symptom.** After an ingress's monotonic clock lost 3 ms, as in a live migration, no gateway moved. About 3,800 orders of
correct clocks were refused as `CLOCK_OUT_OF_RANGE` in 2 s, and a few pairs broke their declared bounds.

**Cause.** The worker latched that it had market time, and judged stamps with an unsynchronized node's bound of 1 s. It also
reported doubt to the leader only while it was synchronized, so that a starting ingress would not be excluded.

**Fix.** A worker without market time ends its sessions before its next poll, and closes no slot. It reports doubt if it has
ever had market time, so the leader hands its gateways over.

**Cost.** With a single ingress, gateways are logged off until it has market time again.

**Still open.** A node detects its own jump only from the next probes, within about 15 ms. A gateway's three readings in that
time flag its clock, and its orders are placed by the wrong time. An independent model tester of the fix counted 5, 0 and 11 pairs
beyond their declared bounds in three runs, and saw the gateways move only after 400 ms. No fix has been tried.

**Tests.** `LostMarketTimeTest.ingressSendsItsGatewaysElsewhere`. `flagsNoClockBeforeIngressDetectsItsJump` is expected to fail.
