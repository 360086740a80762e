# A replica that is restored from a backup deposes the leader

Open. Found by an independent model tester of the log, by reading, and reproduced in the simulation.

**Symptom.** One replica is restored with `log restore` and joins a running cluster. That causes one election; nothing is
lost. A replica that starts on an empty directory, as the procedure for a replacement says, causes none.

**Cause.** `LogLoader` raises a restored log's term at its first start, in case it begins a new epoch.

**Test.** `OpenLogBugsTest.replicaRestoredFromBackupDeposesNobody`.
