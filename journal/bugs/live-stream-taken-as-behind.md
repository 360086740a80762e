# A live participant got a batch 1 ms late without any fault

Found by an independent model reviewer, in 1 of 300 seeds of the system simulation with default settings. It was not shown
on real processes.

**How it showed.** Three batches had release times 10 µs apart. One of three healthy participants received them from the
backlog, 750 µs after the others, and marked late.

**Cause.** The relay's release position can advance before a worker has planned a batch. A stream counted as live only if
it lacked at most one released batch.

**Fix.** A stream is also live for a batch if it has every earlier one.

**Tests.** `ReleasePositionJumpTest`. `SystemSimulationTest.keepsPromisesWithDefaultSettings` allows no late delivery before the first fault. At
`e81c9a70`, seed 98 fails without the fix; the 30 seeds that run by default do not.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
