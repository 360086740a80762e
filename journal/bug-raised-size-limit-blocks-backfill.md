# A replica that returned with a higher `retention_bytes` stayed not ready

Found by an independent model tester of the operator's tools.

**Symptom.** A follower was down until its peers had deleted its last segment, and started with a higher limit. It was still backfilling after 45 s, which also blocks `log replace` and its backup.

**Cause.** The backfill ends only once retention has removed the segments below its gap. Retention did that at once under `retention_age`, but by size only at the replica's own limit.

**Fix.** Under `retention_bytes` too, those segments are exported and deleted once a majority has expired the gap's last segment. The tester's script passes, also without its trigger.

**Cost.** The replica deletes old segments that its new limit had room for. Its peers had deleted them already.

**Limit.** If retention was turned off instead, nothing may be deleted, so the replica keeps those segments and stays not ready until it is replaced.

**Test.** `RetentionFaultTest.replicaIsReadyAfterOutageInWhichItsSizeLimitWasRaised`.
