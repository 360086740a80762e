# A rollback of every disk keeps the epoch

Partly fixed. Known from the [design of epochs](log-epochs.md).

**Symptom.** Every replica's disk is put back to an old copy and every node restarts. The later orders are lost, and their
sequence numbers are assigned again in the same epoch. On real processes, 51 to 55 were acknowledged twice.

**Cause.** Only the memory of ingresses and relays knew of the later commits.

**Fix.** Each ingress stores the epoch, index and horizon of the last commit that it has seen, and reports them after a restart.

- A replica uses the report only in that epoch, so a restore, a forced recovery and a new cluster ignore it.
- The index alone is not enough, since the replicas can start first and grow past it. Nor is the term: a start on the copies
  repeats the term of the first start after the copy. But horizons never decrease along a log, so an entry at or before that
  index with a later horizon proves the loss. A replica remembers one such entry for each term that it has applied.
- The file has a thread of its own, outside the liveness check. With a missing, damaged, full or hung disk the ingress trades as before.

An independent model tester of the log found two gaps in the first version. A follower that had restarted from a later snapshot could
not detect the loss, and was elected; the replicas now pass the finding on in their reports. And a copy from before the last forced
recovery started in its old epoch; the file now keeps the last commit of 16 epochs.

**Cost.** While the market trades, each ingress replaces one small file every 100 ms. `SourceHeartbeat` is 32 bytes longer.

**What stays open.**

- The ingresses' disks are rolled back too, as with snapshots of whole hosts. The nodes cannot detect that. Take the copies during a
  power loss: a start directly after it and a start after the rollback have the same disks, and the first must continue the
  epoch. A participant ends with `HISTORY_CHANGED`, but the nodes cannot act on a firm's claim, or one firm could stop the market.
- The rollback loses only the last 150 ms before a crash. Storing a commit before its acknowledgement would put the ingress's
  disk on the order path.
- The copy holds all of an earlier epoch. It starts in that epoch, which differs from the lost one.
- The only ingress with the evidence starts after the log has grown past it, and after every replica has restarted from a later snapshot.

To go back deliberately, use `log restore`, which starts a new epoch.

**Tests.** `RollbackTest`, `RecoveryTest.lossThatOneReplicaDetectsStopsAllUntilForcedRecovery`. `OpenLogBugsTest.rollbackOfEveryDiskEndsEpoch`, an expected failure, has no surviving disk.
