# A quiet backdater is flagged late, and lost its flag

Found by an independent model tester of the clients' record.

**Symptom.** At five orders a second, stamped 200 µs early, a gateway won every race for the 12 to 37 s until its flag, and in one run had none after 40 s.
In a stress run, a flag ended without a logon.

**Cause.** The evidence is an order that predates the previous frame. With frames 4 ms apart, about 4% of such orders do. A flag needs five of them, and
120 sparse orders without one ended it. Simulation reproduces that loss; the stress run's was not traced.

**Fixed part.** If an interval's orders are as old as the median overlap, it needs four frames with orders for its full recovery score. A false recovery then
takes 480 sparse orders without an overlap. That remains possible if the shift is small beside the frame interval.

**Cost.** A flagged quiet gateway whose honest orders are all that old also needs 480 orders instead of 120.

**Failed attempt.** Counting intervals without an overlap as suspect flagged the backdater within 2 s, but also an honest quiet gateway that batches.
An order without an overlap is the same bytes as one that waited in its application.

**Fix.** `BackdatingAudit` asks a suspect for a frame every 150 µs, so that nearly every backdated order has an overlap. One overlap makes a suspect. Above
a frame interval of 1 ms even that is rare, so a quiet gateway there sends each order at once, and three old ones make it a suspect. The flag's own rule is unchanged.

| Five orders a second, 200 µs early | Without the audit | With it |
|---|---|---|
| Flagged within 5 s, in nine simulations at frame intervals of 0.5 to 10 ms | 0 | 9 |
| Time to the flag, for four `GatewayClient`s on a local cluster | Not measured again | 1.0 to 1.6 s |

**Not built.** Flagging on the age of orders that are sent at once would flag any client whose thread wakes late. A submission time in the frame would
flag every application that needs over 50 µs, and a modified client could forge it.

**Cost.** Up to 6,700 frames a second on a worker, since it audits one gateway at a time. A gateway that sends at once uses no datagrams.
A client that ignores the request keeps the [limit in principle](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one).

**Tests.** `BackdatingAuditTest` and `QuietBackdatingTest`.
