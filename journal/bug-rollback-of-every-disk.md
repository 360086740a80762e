# A rollback of every disk keeps the epoch

Open. Known from the [design of epochs](log-epochs.md).

**Symptom.** Every replica's disk is put back to an old copy and every node restarts. The later orders are lost, and their
sequence numbers are assigned again in the same epoch.

**The nodes cannot detect it.** Take the copies during a power loss. A start directly after that power loss and a start
after the rollback then have the same disks and no other state. The first must continue the epoch without an operator, so
the second does too. The time that has passed does not tell them apart, since an outage can be as long. Detection needs
state that was not rolled back:

- An ingress or relay that kept running has it, and stops the recovery.
- A participant has it, and ends with `HISTORY_CHANGED`. The nodes cannot act on a firm's claim, or one firm could stop the market.
- A position on the disks of ingresses and relays would narrow the case, but not if their disks are rolled back too.

To go back deliberately, use `log restore`, which starts a new epoch.

**A related case,** found by an independent model tester of the operator's tools, by reading. A log of 0.1.0 stores no
epoch, so each replica derives the same one from the log identifier. Restoring a backup with 0.1.0 and upgrading again thus
repeats the epoch. By reading, that too leaves the disks as a first upgrade could have found them.

**Test.** `OpenLogBugsTest.rollbackOfEveryDiskEndsEpoch`.
