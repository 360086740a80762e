# `log scrub` succeeded although no replica answered

Found by an independent model tester of the operator's tools, by reading.

**Symptom.** The command printed `Scrubbing on []` and exited with 0.

**Cause.** It dropped the errors of replicas.

**Fix.** It still starts the scrub wherever it can, but fails and names each replica on which it did not.

**Cost.** A scheduled scrub reports a failure while a replica is down.

**Test.** `ScrubCommandTest`.
