# A stall during a flood refused light senders

Found by a model tester, with real processes on a busy host.

**Symptom.** One firm flooded through 2 gateways, and another sent 8 MB/s through 8. After a pause of all replicas for 400 ms, 1,201 to 5,566 of the light firm's orders were refused as `OVERLOADED`, in three of four trials.
None were refused without the pause, or in three trials of 0.4.0. Nothing was lost.

**Cause.** [A stall in an overload counts as lost capacity](../overload-capacity.md), so it lowers the resolved rate and with it the fair rate, below a light session's demand.

- While the heavy sessions are limited, the light ones' backlogs grow beyond three quarters of the mean, so `LoadShedder` refused them. Pauses of 400 and 800 ms refused 1 and 127 simulated orders.
- `OrderAdmission` took a session above that fair rate for a heavy sender, and named `OVERLOADED` as the reason for its late orders. A temporary log showed that on real processes.

**Fix.** A session is light if its mean demand over 1 s is below half of an equal share of both its worker's peak demand and a peak of the resolved rate that decays in 5 s.
It may queue that rate for the backlog's whole age, and is no heavy sender. This replaces the floor of the admitted rate, which served the same purpose.

**An earlier attempt** used the demand over 50 ms, and 4 of 14 trials still refused about 1,200 orders of one gateway. Its log of the shedder left out gateways above 8 MB/s, and showed nothing.
But 1,200 orders that arrive together are 8 MB/s over that time, so the gateway probably counted as heavy after a stall of its own. That is an inference; the mean over 1 s covers it.

**Measured.** With the fix, none of 22 trials on real processes refused a light order. That shows little, because none of 10 trials without it did on that day.

**Idle gateways.** The fix's model tester logged on 100 idle gateways, and 6 of 6 trials then refused 685 to 14,792 light orders, against 3 of 6 before the fix. The equal share counted every session.
It now leaves out those below a twentieth of it. The cases with idle gateways refused 700 and 1,771 simulated orders before that.

**Limit.** A stall during an overload can still refuse a session between half of an equal share and a whole one. A stall of the ingress itself refuses the orders that it delays beyond their window as `OVERLOADED`, whoever sent them.

**Test.** `StallDuringOverloadTest`. No test covers the reason given for a late order.
