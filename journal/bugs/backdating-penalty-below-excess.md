# The backdating penalty was below the excess

**Found** by an independent model tester of the clocks.

**Symptom.** A flagged gateway that stamped 20 orders a second 1 ms early won 53% of six-way races.

**Cause.** The excess came from how far stamps predate the previous frame, which is the backdating less a random gap.

**Fix.** It is now at least the smallest age at sending over the last 16 intervals with orders, which is the backdating plus a wait.

**Cost.** With few orders, the penalty exceeds the backdating by the shortest of those waits.

**Test.** `ClockPenaltyTest.backdatingPenaltyCoversExcessAtAnyOrderRate`.

**Unexplained.** In one of four runs of the fixed service, on an overloaded host, only 338 of the backdater's 530 acknowledged orders
were flagged, and it won 192 of 664 races. It won none in the other three.

**A likely cause.** Its 192 wins equal its unflagged orders, so the penalty held and the flag was late. The detector ignores an interval whose youngest order is older than `max_window`, and with
frames over 5 ms apart, as under overload, every order that predates the previous frame is that old. In the estimator alone, without the ingress's audit, the flag came after a median of 9, 25 and 210 orders
with frames 1, 4 and 10 ms apart, and not within 1,200 orders at 20 ms (41 seeds). Judging only the overlap was not tried: it needs a search for false flags on stalled hosts.
