# A suspension of a relay's host left late deliveries unmarked

Fixed in part. Found by an independent model tester of [the late mark's fix](backward-step-marks-all-late.md), on real processes.

**Symptom.** A relay's host was suspended for 0.8 s, so its clock was that far behind. The Python feed delivered batches 520 to 720 ms late without the mark, while the Java feed marked them all.
If the relay's time links were also cut, both had thousands of unmarked deliveries, for 11 s.

**Cause.** A client bounds market time by the relay's clock. The Python client followed the first probe after the step. A relay without time probes keeps its time, and never learns of the step.

**Fix.** The Python client also keeps a lower bound from the relay's earlier times, which decays at 12.5% and lasts for 5 s, as the Java client does.

**Open.** That bound has decayed after eight times the step, and a new session has none. Only the relay can do better: a key whose commit time is in its future shows that its clock is behind.
That was not built. It would change the release of every batch, and needs tests against a leader whose clock has jumped forward.

**Tests.** `test_follows_backward_step_only_if_it_lasts` failed first. `EarlyKnowledgeTest.deliveriesOfRelayWithSlowClockAreMarkedLate` is an expected failure.
