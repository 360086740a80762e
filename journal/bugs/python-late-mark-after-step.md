# The Python late mark ignored a forward step of market time

Found by an independent model tester of the clients, by reading.

**Symptom.** For up to 800 ms after its relay's market time stepped forward, a delivery that was late by less than the step could be
marked on time.

**Cause.** The upper bound of market time is the lowest of eight probes, and those from before the step were too low.

**Fix.** A probe is discarded once the latest message's send time refutes it, as in the Java client. Without a probe, a delivery is
marked late, which lasts until the next echo, about 100 ms.

**Cost.** In those 100 ms, punctual deliveries are marked late too. Each message with a send time is compared with up to eight probes.

**Test.** `test_late_mark.py`, `test_discards_bound_from_before_forward_step`.
