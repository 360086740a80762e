# Open: a receipt of a drill on the cluster's former hosts stops the market

Found by an independent model tester of the [sites](../cluster-sites.md). 0.4.0 compared only the present addresses, so by its code it ignores such a receipt.

**Symptom.** A backup was taken, every node moved, and the backup was restored at the former addresses. A firm traded there, and passed that receipt to its next live logon.
The live market stopped, and `log recover` reported a loss that had not happened.

**Cause.** The drill's voters are at the addresses of its log's replicas, so it keeps the original's site, and its epoch ends the original's.

**Attempts.** None was built. Take a restore in place, a move, and a rollback to before the restore: a gateway that last traded before the move has the same receipt, and the market must stop.
Only the order of the move and the restore differs, which neither the receipt nor the lineage holds. Ignoring both would [lose orders](rollback-hidden-by-replica-change.md), so both stop.
Such a drill needs [its own receipt key](../../docs/operations/maintenance.md#certificates).

**Test.** `ChangedClusterRollbackTest.receiptOfDrillOnFormerHostsStopsNothing`, an expected failure.
