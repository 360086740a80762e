# Refusals of excess load are slow, and reach light senders

**Open.** Found by [the CPU simulation](overload-simulation.md). At four to five times the replicas' capacity, the slowest outcome of each half second took 430 to 870 ms.
The target is 500 ms.

Six of 30 gateways sent 96% of the load. In four of six seeds, the others had orders refused as `OVERLOADED` too. The remaining two seeds had `WINDOW_CLOSED` refusals,
30 in one of them. The causes of these two effects are unknown.

**Cause of the delay,** inferred from the code. A refusal is logged and follows its gateway's earlier orders, so it waits for the whole backlog. `LoadShedder` starts at a backlog of 250 ms plus 2 MiB on each worker,
and its admitted rate oscillates: it admitted between 5,800 and 14,300 simulated orders a half second.

**Tests.** `CpuShortageTest.excessLoadIsRefusedWithinHalfSecond` and `excessLoadIsRefusedAsOverloadedAndSparesLightSenders` are expected to fail.
