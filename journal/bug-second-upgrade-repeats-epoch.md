# A second upgrade from 0.1.0 repeats the epoch

Open. Found by an independent model tester of the operator's tools, by reading.

**Symptom.** A cluster is upgraded, goes back to 0.1.0 by restoring its backup, and is upgraded again. Both histories have the
same epoch, so only the running hash tells a participant of the first that it has changed.

**Cause.** A log of 0.1.0 stores no epoch, so each replica derives one from the log identifier.

**Why it is open.** The replicas' disks are as a first upgrade could have found them, so no derived value can differ. The first
leader could draw the epoch instead. But until its first commit the logs would have no final epoch, which is what keeps a log of
another cluster from being elected, so that would exchange this bug for lost data. It was not built.

An ingress that kept its [last commit](bug-rollback-of-every-disk.md) makes the replicas wait for a forced recovery, unless
0.1.0 has meanwhile written past that commit and a later snapshot. A backup and restore after the upgrade always starts a new epoch.

**Test.** `OpenLogBugsTest.eachUpgradeOfLogWithoutEpochStartsAnotherEpoch`, an expected failure.
