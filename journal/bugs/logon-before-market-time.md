# A restarted leader deferred reconnections by its host's clock error

Found by a model, in seed 58 of `SystemSimulationTest.keepsPromisesWithDefaultSettings`.

**Symptom.** After a power loss on all replicas, four of five gateways stayed `CONNECTING` for the 5 s until the run ended, while the
market was open. The new leader's host clock was 22.7 s ahead.

**Cause.** A reconnection waits until the horizon is within 100 ms of its arrival; see [the long outage](refusals-after-long-outage.md). The
leader received these logons before it had market time, so their arrival times were readings of its host's clock. Only the ingress's
timeout of 15 s for a pending logon would have ended the wait.

**Fix.** Deferred logons are retried only with market time, and each retry limits their times to it.

**Not changed.** `Source.resumeTimeNs` can be such a reading too. By the code, it can then only make a late order's refusal `OVERLOADED` instead of
`WINDOW_CLOSED`. A host clock that is behind skips the wait. Neither was observed.

**Cost.** None.

**Test.** `LogonBeforeMarketTimeTest`.
