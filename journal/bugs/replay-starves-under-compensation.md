# A relay served no replay while batches came faster than the largest path compensation

Found while tracing the keys that the benchmark's probe receives; see bug-early-request-probe.md.

**Symptom.** With default settings, one firm 900 µs away and a batch every 500 µs, a new participant received no batch for as
long as the market kept that rate.

**Cause.** A worker served backlogs only before the first key of a batch. If the compensation exceeds the batch interval,
the distant firm's key is already due when the previous batch ends. The worker then spent all its time waiting, inside a
batch, for the near firms' send times.

**Fix.** Such a wait also serves a backlog, if it is at least twice as long as the turn is estimated to take. Ciphertext rounds
still stay out of it, since they would occupy readers whose key is about to arrive. The cost is that a turn that takes over
twice its estimate now delays only the later keys of a batch, and not all of them.

**Test.** `SustainedReleaseTest.replaysWhileBatchIntervalIsBelowPathCompensation` received 0 of 1,000 batches before the fix.
