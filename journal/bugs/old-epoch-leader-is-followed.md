# Ingresses and relays followed the leader of a previous epoch

Found by an independent model tester of the operator's tools, by reading.

**Symptom.** A leader that was paused during a forced recovery could make them discard their sessions and batches, if the new
epoch had no leader just then.

**Cause.** Epochs have no order, and that leader resigns only after two more election timeouts.

**Rejected.** Resigning as soon as a long pause ends passed in simulation. But the leader's other threads can send first, and the
monotonic clock of a suspended virtual machine need not show the pause.

**Fix.** Every ingress and relay already learns each replica's epoch for its [firm registry](old-epoch-undoes-revocation.md). That
epoch now changes only with a majority of the replicas, and the node follows no leader of another one.

**Cost.** A node that runs through a restore or a forced recovery follows the new leader up to 500 ms later, and only if it reaches a majority.

**Tests.** `PreviousEpochTest`, `RegistryEpochTest.keepsEpochWhileOnlyLeaderOfPreviousEpochRuns`.
