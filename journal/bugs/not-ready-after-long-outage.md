# A replica stayed not ready after an outage longer than the retention age

Found by an independent model tester of the log. With `retention_age = "70s"`, a replica that returned after the others
had deleted its last segment said "backfilling history" for 72 s, although it held all that they retained.

**Cause.** Its old segments lay below a gap that nobody could fill. The backfill ends only once they are gone, and they
expired by the replica's own running time, in which downtime does not count.

**Fix.** A segment below a gap expires as soon as a majority has deleted it or finds it too old. It is still exported
first. Ending the backfill and keeping the segments was rejected, because backups and audits refuse a log with a gap.

**Cost.** None.

**Test.** `RetentionFaultTest.replicaIsReadySoonAfterOutageLongerThanRetentionAge`.
