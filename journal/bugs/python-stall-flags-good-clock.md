# A Python gateway's correct clock was flagged on busy CPUs

Found by an independent model tester of the clients.

**Symptom.** A gateway on the service's own host reported a bound of 20 µs, and shared one CPU with another gateway and two processes that
woke every 0.3 ms. In 3 of 4 runs of 45 s it became `BOUND_REFUTED`, and in two also `HIGH_DEVIATION`. The flag needs a high frame rate:
no run with a pause of 1 ms between orders showed it.

**Cause.** A probe read the monotonic and the real-time clock once. A preemption between the two reads, of up to 24 ms, appeared as an error
of the clock, and three within a second refute the bound. In those runs, 88 probes had a stall above 20 µs.

**Fix.** As in Java's `ProbeSampler`, a pair that takes over 2 µs is read again, up to three reads, and the fastest is kept. A pair from
before a step is discarded. A fixed gateway that ran beside each of those four was never flagged, and none of its 246,000 probes had such a stall.

The other pairs of reads are safe, because a stall only widens their bounds: the unslewed time before a feed probe, and the times of a
message's receipt.

**Cost.** After a stall within that read, an order is stamped at the end of the stall.

**Test.** `test_probe_has_fastest_clock_read` and `test_probe_has_no_reading_from_before_signalled_step` in `python/tests/test_prober.py`
