# Orders of good clocks were refused as `CLOCK_OUT_OF_RANGE`

Found by independent model testers of the core, the log and the order path. Partly fixed.

**Symptom.** Stress runs refused 949 such orders: 943 on saturated CPUs, and 6 at a jump of an ingress's monotonic clock.

**Cause.** A resent order's bound is the handover's wait, at most 800 ms, plus the clock's own bound. In a new session that covers the first probe's
round trip, so a stall of over 200 ms took the sum beyond the limit of 1 s. The whole frame was then refused, and the reason blamed the clock.

**Fix.** The maximum age of a resent order is now also limited to 1 s less the clock's bound, so the more recent orders are accepted.
The older ones, and any other whose bound exceeds 1 s in a handover, are refused as `OVERLOADED`.

**Still open.** An ingress needs about 15 ms to detect a jump of its own monotonic clock. If the jump exceeds `max_window`, the gateways' clocks seem out of
range until then. No fix was tried.

**Tests.** `ResentOrderTest.acceptsRecentResentOrdersWhenFirstFrameIsDelayed` and `refusesResentOrdersAsOverloadedWhenDelayOfFirstFrameExceedsBoundLimit`.
`LostMarketTimeTest.refusesNoClockBeforeIngressDetectsLargeJump` is expected to fail.
