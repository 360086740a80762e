# Resent orders of a stepped clock were placed 200 ms early

**Fixed.** Two simulation seeds and one run of `faults.toml` reported `late_accepted`. The seeds had different causes, and neither was
[the unlimited raise](unlimited-raise-to-watermark.md), which was the first guess.

## A step that no ingress saw

The reported order was punctual. The one before it was wrong: its clock was 202 ms slow when an ingress and the leader failed, and right again
before the handover. The new ingress saw only probes of the right clock, and the horizon was still at the start of the outage, so it accepted the old stamps.

The protocol makes a client report a wide bound for a backlog that spans a step. The Python client finds steps by itself. The Java client relied on
`ClockSource.getStepCount`, which is optional.

| Option | Verdict |
|---|---|
| The ingress refuses the backlog of a gateway that was out of range before | Rejected. It misses a step and its reversal within the outage |
| Require `getStepCount` | Rejected. It breaks programs, and a source may not know its steps |
| The client refuses above a fixed step | Rejected. It does not know `max_window` |
| **The backlog's bound covers the change of the clock's offset from the monotonic clock** | Chosen. The ingress refuses above its own `max_window`, and otherwise declares the bound |

A change counts if it exceeds 1 ms and twice the reported bound, after a drift of 0.1%. The client reads the offset with each probe, and with each order while it has no session.
The whole backlog shares one bound, as with a signalled step. `ResentOrderTest.refusesResentOrdersThatSpanUnsignalledClockStep` failed before.
A firm that changes its client can still [backdate in a handover](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one).

## A penalty that fell

This was the checker's error. An order arrived in its window and waited under a published penalty of 12.3 ms. The next model lowered it to 3.1 ms, so the order's key was
raised to the horizon, 2 ms earlier than the old penalty would have placed it. The checker allowed only the new penalty. A refusal would break the promise for punctual orders.

The checker now allows the previous model's penalty for a key that equals the base time of the batch with the new model, and for no other.
`ViolationDetectionTest.allowsPreviousPenaltyOnlyForKeyAtHorizonOfNewModel` failed before, and tests both limits.

**Not confirmed:** the cause of the 131 in `faults.toml`. That run kept no sample. It had 46 false flags, each of which raised and lowered a penalty.
