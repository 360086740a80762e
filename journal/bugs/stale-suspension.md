# A stale suspension let an old log be elected

Found by an independent model tester of the log: with five replicas on real processes, and with three by reading.

**Symptom.** Five replicas lost power, and two returned on empty disks. One of the others had been down since replica 5 was
suspended, and one was catching up after its own suspension. They elected the old log without waiting for replica 5, and
lost all of about 8,000 orders. With three replicas, one rolled-back disk opened its gate in the same way.

**Cause.** The recovery gate ignored a log that suspends its own replica, because the others hold its commits. But that log
can be the only reported proof that another replica was resumed, and so must report.

**Fix.** No report is ignored. A replica that its own log suspends reports the part that it knows to be committed. That
includes every commit in which it counted, since the header of the record that suspends it holds the commit position. If
only such a replica reaches the floor, more than a minority of disks is damaged, and recovery is refused with that reason.

**Cost.** In these cases the replicas wait for the resumed one.

**Tests.** `SuspensionSafetyTest.fiveReplicasWaitForReplicaThatOnlyStaleLogsSuspend` and
`threeReplicasWaitForReplicaThatOnlyRolledBackLogSuspends`. `model/check` plants the old rule as `IGNORE_SUSPENDED_LOG`,
with three replicas; with five, that search did not finish in 400 s.
