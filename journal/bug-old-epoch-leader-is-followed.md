# Ingresses and relays can follow the leader of a previous epoch

Open. Found by an independent model tester of the operator's tools, by reading.

**Symptom.** A leader that was paused during a forced recovery can make them discard their sessions and batches, if the new
epoch has no leader just then.

**Cause.** Epochs have no order, and that leader resigns only after two more election timeouts.

**Attempt.** Resigning as soon as a long pause ends, and counting the replicas' epochs at an ingress, passed in simulation.
Neither has run on real processes.

**Test.** `ElectionLivenessTest.leaderOfPreviousEpochResignsAsItsPauseEnds`, an expected failure.
