# A receipt of a drill on the cluster's former hosts stops the market

Found by an independent model tester of the [sites](../cluster-sites.md). 0.4.0 compared only the present addresses, so by its code it ignores such a receipt.

**Symptom.** A backup was taken, every node moved, and the backup was restored at the former addresses. A firm traded there, and passed that receipt to its next live logon.
The live market stopped, and `log recover` reported a loss that had not happened.

**Cause.** The drill's voters are at the addresses of its log's replicas, so it keeps the original's site, and its epoch ends the original's.

**Fix, in part.** A receipt has the time of its commit, and an ingress remembers when it saw each leadership commit (`LeadershipPeriods`). A rollback ends a leadership, so a receipt from other addresses
whose time lies within one is of a copy that ran beside this cluster, and is ignored. The first minute of each period does not count, in case the issuer's clock was ahead.

| Option | Verdict |
|---|---|
| Ignore every receipt from other addresses, as 0.4.0 did | [Loses orders](rollback-hidden-by-replica-change.md) after a restore in place, a move and a rollback |
| Log the time of the last move, and ignore later receipts | It also ignores a real restore on the former hosts that is followed by a start of the old logs |
| **Ignore a receipt from while this epoch had a leader** | A rollback hides only if the addresses changed and the issuer's clock was ahead by over a minute plus the time that the rollback took |

The ingress also stores the periods, once a minute, so they outlast its restart. A new process does not extend a stored period: the leader may have resumed from a snapshot of its memory meanwhile.

**Still open.** The market stops if the ingress has no such period: it was down or new, the receipt is from the first or last minute of a period, or the live cluster was down during the drill.
The last is the same execution as a real restore that is rolled back, where trading on would lose acknowledged orders. So the market waits for the operator, and such a drill still needs [its own receipt key](../../docs/operations/maintenance.md#certificates).

**Tests.** `ReceiptKeyTest.receiptOfOtherAddressesProvesNothingIfEpochHadLeaderAtItsTime` and `WitnessStoreTest.receiptOfCopyIsIgnoredIfEarlierProcessSawLeaderAtItsTime`. `ChangedClusterRollbackTest.receiptOfDrillOnFormerHostsStopsNothing`, whose live cluster is down during the drill, remains an expected failure.
