# A suspension of a relay's host left late deliveries unmarked

Fixed in part. Found by an independent model tester of [the late mark's fix](backward-step-marks-all-late.md), on real processes.

**Symptom.** A relay's host was suspended for 0.8 s, so its clock was that far behind. The Python feed delivered batches 520 to 720 ms late without the mark, while the Java feed marked them all.
If the relay's time links were also cut, both had thousands of unmarked deliveries, for 11 s.

**Cause.** A client bounds market time by the relay's clock. The Python client followed the first probe after the step. A relay without time probes keeps its time, and never learns of the step.

**Fix.** The Python client also keeps a lower bound from the relay's earlier times, which decays at 12.5% and lasts for 5 s, as the Java client does.

That bound has decayed after eight times the step, and a new session has none. So the relay now checks its clock too: a key that arrives before its commit time, by more than both nodes' bounds, shows that one of them is wrong.
The relay then marks every delivery late, until a time probe has verified its clock and a key agrees with it. The key carries the leader's bound in a trailing field.

| Option | Result |
|---|---|
| Step the relay's clock to the commit time | Not built. A jump of the leader's clock would release batches early |
| Judge each key by itself | Not built. A key that is delayed after the suspension agrees with the slow clock |
| Leave out the leader's bound | Not built. A leader that is slewing off an error would cause marks on every relay for seconds |
| **Only mark, from a contradiction until a probe** | Built. No release time changes. After simulated jumps of the leader by 0.5 to 50 ms, no key is early, and none is marked once the probes have returned |

**Cost.** An undetected jump of the leader by under 2 ms causes late marks until the next probe, and on a relay without probes until they return. A leader of 0.4.0 sends no bound, so it causes them for as long as it is ahead by more than a key's transit and the relay's bound.

**Open.** No key shows a suspension that is shorter than its own transit plus both bounds. That is a fraction of a millisecond on a healthy path, but more if all keys are delayed from before the suspension.
Marking every delivery of a relay without recent probes would close this, but would also mark punctual deliveries whenever probes queue. It was not built.

**Tests.** `test_follows_backward_step_only_if_it_lasts` and `EarlyKnowledgeTest.deliveriesOfRelayWithSlowClockAreMarkedLate` failed first, as did `marksDeliveriesOfOldAndNewSessions` and `marksLastUntilProbeVerifiesClock` in `SlowRelayClockTest`.
Its `marksDeliveriesWhoseKeysAreDelayedByAsMuchAsClockIsBehind` is an expected failure.
