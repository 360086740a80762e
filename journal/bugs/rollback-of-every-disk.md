# A rollback of every disk keeps the epoch

Fixed wherever a witness exists, by [lineages and receipts](../rollback-witnesses.md); the rest is a
[limit in principle](../../docs/concepts/limits.md#a-rollback-without-a-witness). Known from the [design of epochs](../log-epochs.md).

**Symptom.** Every replica's disk is put back to an old copy and every node restarts. The later orders are lost, and their
sequence numbers are assigned again in the same epoch. On real processes, 51 to 55 were acknowledged twice.

**Cause.** Only the memory of ingresses and relays knew of the later commits.

**The fix of 0.3.0,** since replaced. Each ingress stores the epoch, index and horizon of the last commit that it has seen, and reports them after a restart.

- A replica uses the report only in that epoch, so a restore, a forced recovery and a new cluster ignore it.
- The index alone is not enough, since the replicas can start first and grow past it. Nor is the term: a start on the copies
  repeats the term of the first start after the copy. But horizons never decrease along a log, and the leader after a rollback
  skips those of the lost entries. For each term, a replica remembers the first entry that advanced the horizon, and from where.
  A reported commit whose horizon is on the wrong side of such an entry proves the loss.
- The file has a thread of its own, outside the liveness check. With a missing, damaged, full or hung disk the ingress trades as before.

An independent model tester of the log found two gaps in the first version. A follower that had restarted from a later snapshot could
not detect the loss, and was elected; the replicas now pass the finding on in their reports. And a copy from before the last forced
recovery started in its old epoch; the file now keeps the last commit of 16 epochs.

Three more cases were found by reading, and fixed:

- **The only ingress with the evidence started after every replica had restarted from a later snapshot.** The remembered entries
  were only in memory. Snapshots now hold them.
- **The copy held all of an earlier epoch.** It lacked no commit of that epoch, so it traded, and the later epoch's orders and
  revocations were lost without a halt. An ingress now reports that the epoch has ended. It stores a new epoch only once a majority
  of the replicas report it, so a leader that was paused during a forced recovery cannot make it end the current one.
- **The loss was shorter than the markers that begin the next term.** No entry at or before the lost index had a later horizon.
  The ingress now stores the entry's exact horizon instead of an upper bound, which can be checked from both sides.

**Cost.** While the market trades, each ingress replaces one small file every 100 ms. `SourceHeartbeat` is 33 bytes longer,
`Outcomes` 8, and a snapshot up to 13 KiB. Moving the old logs back after a restore has started needs a forced recovery.

**What that left open.** Relays and gateways now witness the first and the last case, and the last 200 ms take the place of the second.

- The ingresses' disks are rolled back too, as with snapshots of whole hosts. No fix is possible. Take the copies during a
  power loss: a start directly after it and a start after the rollback have the same disks, and the first must continue the
  epoch. A participant ends with `HISTORY_CHANGED`, but the nodes cannot act on a firm's claim, or one firm could stop the market.
  The same holds for as long as every ingress with the evidence is down.
- The rollback loses only the last 150 ms before a crash of every ingress. The disks are again those of a power loss, unless each
  acknowledgement waits for a write to a disk other than the replicas'. That would add a second synchronous write to each order, and
  let an ingress's disk stop its firms. It was not built.
- The only ingress with the evidence stays down for the next 256 terms, after which the entry is forgotten.

To go back deliberately, use `log restore`, which starts a new epoch.

**Tests.** `RollbackTest`, `RollbackDetectorTest`, `RecoveryTest.lossThatOneReplicaDetectsStopsAllUntilForcedRecovery`.
`OpenLogBugsTest.rollbackOfEveryDiskEndsEpoch`, an expected failure, has no witness.
