# An `OVERLOADED` refusal takes up to 0.9 s

**Open.** Found by [the CPU simulation](overload-simulation.md). At four to five times the replicas' capacity, the slowest outcome of each half second took 430 to 870 ms.
The target is 500 ms.

**Cause,** inferred from the code. A refusal is logged and follows its gateway's earlier orders, so it waits for the whole backlog. `LoadShedder` starts at a backlog of 250 ms plus 2 MiB on each worker,
and its admitted rate oscillates: it admitted between 5,800 and 14,300 simulated orders a half second.

**Test.** `CpuShortageTest.excessLoadIsRefusedWithinHalfSecond` is expected to fail.
