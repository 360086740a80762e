# The backdating penalty was below the excess

**Found** by an independent model tester of the clocks.

**Symptom.** A flagged gateway that stamped 20 orders a second 1 ms early won 53% of six-way races.

**Cause.** The excess came from how far stamps predate the previous frame, which is the backdating less a random gap.

**Fix.** It is now at least the smallest age at sending over the last 16 intervals with orders, which is the backdating plus a wait.

**Cost.** With few orders, the penalty exceeds the backdating by the shortest of those waits.

**Test.** `ClockPenaltyTest.backdatingPenaltyCoversExcessAtAnyOrderRate`.

**A late flag.** In one of four runs of the fixed service, on an overloaded host, only 338 of the backdater's 530 acknowledged orders
were flagged, and it won 192 of 664 races. It won none in the other three.

**A likely cause.** Its 192 wins equal its unflagged orders, so the penalty held and the flag was late. The detector ignores an interval whose youngest order is older than `max_window`, and with
frames over 5 ms apart, as under overload, every order that predates the previous frame is that old. In the estimator alone, without the ingress's audit, the flag came after a median of 9, 25 and 210 orders
with frames 1, 4 and 10 ms apart, and not within 1,200 orders at 20 ms (41 seeds).

**Second fix.** The announced frame interval reaches 20 ms under overload, so that case needs no stalled host. An old order's overlap now counts as a refused order's does: only while the gateway has no order younger than the overlap.
The run itself cannot be traced further, because its frames were not recorded. A gateway that sends no frame between a stamp and its submission still gives [no evidence](unflagged-backdating.md).

The detector alone, before and after. The backdater is 1 ms early. The honest gateway stalls for up to 8 ms between the stamp and the submission of 2% of its 2,000 orders.

| Frame interval, ms | Orders a second | Median orders until the backdater's flag, 41 seeds | Honest gateways flagged, of 400 |
|---|---|---|---|
| 1 | 20 | 8, 8 | 4, 2 |
| 4 | 20 | 20, 20 | 74, 1 |
| 4 | 100 | 28, 28 | 191, 24 |
| 10 | 20 | 178, 61 | 4, 0 |
| 10 | 100 | 81, 60 | 107, 20 |
| 20 | 20 | 727, 105 | 0, 0 |
| 20 | 100 | 184, 112 | 22, 1 |

If 10% of its orders stall, the honest gateway is usually flagged, before and after.

**Test.** `LongFrameBackdatingTest`.
