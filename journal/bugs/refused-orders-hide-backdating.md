# Refused orders hid a quiet backdater

Found when market events shifted the random stream of `BackdatingRecoveryTest`.

**Symptom.** A gateway that sent an order every 5 ms, each stamped 500 µs early, was not flagged in 12 s with one of 12 seeds.

**Cause.** The only evidence is an order that is stamped before the previous frame. That frame's watermark can close the order's slot, and the detector saw only accepted orders.

**Fix.** Each step was run on 27 kinds of backdater (frame intervals of 1, 4 and 10 ms; an order every 5, 14 or 200 ms; 200, 500 or 2,000 µs early) and 18 kinds of honest gateway
(2 or 20% of the stamps are followed by a stall of up to 6 ms, of the application or of the whole host, for 20 s). The counts are runs in virtual time.

| Step | Seeds of each kind | Backdaters unflagged after 5 s | Honest gateways flagged |
|---|---|---|---|
| Before | 50 | 272 of 1,350 | 16 of 900 |
| Every refused overlap counts | 20 | 12 of 540 | 90 of 360 |
| Only if no order of the interval, or of the earlier suspect ones, is younger than it | 20 | 12 of 540 | 10 of 360 |
| And a later order that is younger restarts the count | 50 | 26 of 1,350 | 18 of 900 |
| And a second overlap starts an audit at any order rate; sparse orders are sent at once from an interval of 1 ms | 50 | 4 of 1,350 | 0 of 900 |
| **And an old order without an overlap counts half towards passing an audit; new seeds** | 50 | 5 of 1,350 | 0 of 900 |

The audit also removed the false flags: with frames 150 µs apart, an honest gateway soon has a fresh order. The last step removed a rare false pass, after which
a backdater was not audited again for over 10 s. With it, all of 600 gateways with five orders a second, 200 µs early, were flagged within 4 s.

**Cost.** At the default interval, a gateway with under 50 orders a second now uses TLS instead of datagrams. It already did at every longer interval.

**What remains.** The five slow runs have a frame interval of 10 ms, which only an overload gives, and 70 orders a second that are 200 µs early. About one order a second
predates a frame, and the slowest flag took 8.3 s. Until then the gain is that of [the limit](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one).

**Tests.** `RefusedBackdatingTest`, and `BackdatingRecoveryTest` with the seed that failed.
