# Refusals of excess load were slow, and reached light senders

**Fixed.** Found by [the CPU simulation](../overload-simulation.md). At four to five times the replicas' capacity, the slowest outcome took 730 to 1,470 ms.
Six of 30 gateways sent 96% of the load, and up to 9% of the others' orders were refused too.

**Cause.** A refusal is logged behind the backlog, which started at 250 ms plus 2 MiB on each worker. Shedding ended whenever the backlog had halved, so it oscillated, and each
peak drove the limit below the light senders' rates. A heavy sender's frames that a saturated worker read late were refused as `WINDOW_CLOSED`.

**Fix.** [A controller of the queue's length](../overload-control.md).

**Tests.** `ExcessLoadTest.excessLoadIsRefusedQuicklyAsOverloadedAndSparesLightSenders`, whose two parts failed before.
