# A stale stamp could be raised far into the future

Found by an independent model tester of firms' input, by reading, and reproduced in simulation.

**Symptom.** After 200 probes with errors of 100 ms, an order got a time 100 ms ahead of market time. Its fragment stayed unresolved for as long.

**Cause.** An order below its gateway's watermark is raised to that watermark plus half the jitter's extent. The extent was the present one, and the watermark was from before it had grown.

**Fix.** The target is at most `max_window` ahead of market time, like any accepted stamp.

**Cost.** None.

**Test.** `WindowTest.raisesNoOrderBeyondMaxWindowAfterJitterHasGrown`.
