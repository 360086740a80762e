# Orders of good clocks were refused as `CLOCK_OUT_OF_RANGE`

Found by independent model testers of the core, the log and the order path. Fixed.

**Symptom.** Stress runs refused 949 such orders: 943 on saturated CPUs, and 6 at a jump of an ingress's monotonic clock.

**Cause.** A resent order's bound is the handover's wait, at most 800 ms, plus the clock's own bound. In a new session that covers the first probe's
round trip, so a stall of over 200 ms took the sum beyond the limit of 1 s. The whole frame was then refused, and the reason blamed the clock.

**Fix.** The maximum age of a resent order is now also limited to 1 s less the clock's bound, so the more recent orders are accepted.
The older ones, and any other whose bound exceeds 1 s in a handover, are refused as `OVERLOADED`.

**Cost.** The older resent orders are still refused, and `OVERLOADED` in a handover can also mean a clock whose bound is too wide.

## A jump of the ingress's clock

**Cause.** An ingress needs about 15 ms to detect a jump of its own monotonic clock. If the jump exceeds `max_window`, the gateways' clocks seem out of
range until then.

**Attempt, not kept.** Such a frame ended its session as `UNAVAILABLE`, so that the gateway resent its orders. Simulated jumps of 8 ms to 2 s then caused no refusal. On real processes, a jump of 50 ms gave 11 refusals as late
instead of 18 as late and 26 as out of range, but one of -50 ms gave 7 as late instead of none. Malformed frames also got `UNAVAILABLE`, which `MalformedDatagramTest` forbids.

**Fix.** From a session's first probe that is out of range, the ingress only counts its orders and reports no clock status, until market time is verified beyond that probe.
It then refuses them. If the jump was its own, it loses market time first and ends the session, and the gateway resends the orders elsewhere.

On real processes, each in its own time namespace, six jumps of 50 ms refused 169 orders as out of range in 0.3.0, and now none, with no false clock status.
All refusals together fell only from 695 to 655, because [the jump also closed windows](ingress-jump-closes-windows.md).

**Cost.** The first refusal of a wrong clock comes up to 20 ms later, or 3.5 s if all time links are down. A clock that is back in range before the verification loses the orders of that time too.

## Is the node's bound true?

The causal bracket relies on it. On simulated links whose whole delay of 100 to 400 µs is in one direction, no two nodes differed beyond their bounds through the loss of all three replicas, in four seeds.
A bound is relative to the node's current reference, so the successor's own error is uncovered while a change spreads; we saw 2 µs. After a jump, the bound is false until probes show it, which
[the limits](../../docs/concepts/limits.md#market-time-between-probes) state. Widening it by every unverified gap was not built: that would not cover a clock that stood still, which leaves no gap.

**Tests.** `ResentOrderTest.acceptsRecentResentOrdersWhenFirstFrameIsDelayed` and `refusesResentOrdersAsOverloadedWhenDelayOfFirstFrameExceedsBoundLimit`.
`LostMarketTimeTest.refusesNoClockBeforeIngressDetectsLargeJump` and `refusesWrongClockAsOutOfRangeOnceMarketTimeIsVerified`.
`TimeSynchronizerTest.boundsHoldOnOneSidedLinksThroughLossOfEachReplica`.
