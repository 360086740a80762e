# Some backdating is neither flagged nor penalized

**A [limit in principle](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one).** Found by reading the code; see [backdating](../backdating.md).

**Symptom.** A firm can backdate by 45 µs at any time, by 50 ms after an outage and by up to 800 ms in a handover.

**Fixed parts.** In a handover the service ignored three things that it knew.

| A resent order could be stamped | Now |
|---|---|
| In a slot that its previous worker had closed, if another worker or a backlog held the horizon | Refused, unless the leader was holding that order or a refusal of that gateway |
| [Before an idle leader's horizon](failover-reopens-slots.md) | Refused |
| [Before an order that preceded it](stale-stamp-in-first-frame.md) | Raised |

**What remains.** In each case an honest gateway sends the same bytes at the same times, so a rule must refuse or move both, or neither.

| Backdating | The honest gateway |
|---|---|
| 45 µs | Its application takes 45 µs from the stamp to the submission |
| 50 ms after an outage | It stalls while it reads the outage's outcomes, which took [5 to 28 ms](../failover-refusals.md). `CatchUpTest` requires that it is not refused |
| The wait of a handover | It sent those orders to the ingress that failed, which was their only witness |

We ran the last two in simulation twice each: with an order that was stamped and submitted honestly, and with one that was submitted 25 ms (outage) or 90 ms (handover) later and
backdated by as much. Both reached the service only after the stall or the handover, and got the same sequence number and the same declared bound.

A firm can also resend other contents for orders that the leader held and discarded, since they are not compared. That, and the handover's gain as a whole,
would end only if each gateway sent digests of its orders to a second ingress. That doubles the frames and changes the clients' protocol, and was not built.

**Tests.** `LateOrderTest` has the fixed parts. `ClockLimitTest` and `OutageBackdatingTest` test the bounds.

`ClockLimitTest.steadyBackdatingOf45MicrosecondsIsPenalized` is an expected failure.
