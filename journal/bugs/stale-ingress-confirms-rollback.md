# After a rollback, `kept_sequence` covered lost orders

Fixed. [Lineages](../rollback-witnesses.md) replaced the mechanism below, and closed its limits and both open cases:
`RollbackTest.keptSequenceIncludesTermsThatRevealingIngressMissed` and `RolledBackLogTest.recoveryThatIsRepeatedFromCopyOfLogExcludesOrdersAfterRollback`.
Found by an independent model tester of the core.

**Symptom.** One ingress was down from before a copy of the replicas' disks. Every disk was rolled back to that copy, and both ingresses started.
After the forced recovery, `kept_sequence` was 1,170, although the acknowledged orders 1,169 and 1,170 were lost. Session ends had their numbers.

**Cause.** The stale ingress's last commit is in the old log, so its report releases [the held session ends](status-overstates-kept-orders.md#after-a-rollback),
and its orders are sequenced until the other ingress connects. `kept_sequence` was the end of the recovered log, which includes those records.

**The fix of 0.3.0.** Each replica remembers the ingresses' last reports, and `log recover` copies them to the replicas that have restarted since. The new leader
takes each reported commit that its log lacks, and searches the log for the first term that began after that commit's horizon.
`kept_sequence` is the last record before the earliest such term. The later records stay in the feed. No stored format changes.

The tester's script covered lost orders in 2 of 3 rollbacks before the fix, and in 0 of 3 with it or without its trigger.
With 1,000 orders through the stale ingress after a copy with 50, `kept_sequence` was 50.

**Rejected.**

- Waiting for every ingress lets one failed ingress stop the market after a restart.
- Using the highest reported commit changes nothing before the second ingress connects.
- A further delay of the session ends lets orders precede them, which an earlier attempt showed, and does not cover orders.

**Cost.** The first leader after a forced recovery reads the log on the sequencer's thread, in two binary searches for each lost commit.

**Limits,** by reading.

- `kept_sequence` can still be too high if market time after the rollback was behind the lost commit, or the leader's segments from that term on
  are deleted or damaged. So it can if the copy held uncommitted entries that only the lost history had discarded.
- It is too low if a term in the copy began after the reported horizon. That takes a lost commit just after an election.
- The records after the rollback still reuse the lost orders' numbers, as in any [undetected rollback](rollback-of-every-disk.md).

**Tests.** `RolledBackLogTest`, `OperatorProcedureTest.recoveryCopiesReportedCommitsToRestartedReplica`, and
`UnconfirmedLogTest.keptSequenceExcludesEndIfSecondIngressHasLostCommit`. The last replaces an expected failure that forbade the session end itself.
No fix could pass that one: up to the second report it was a restart with one ingress down, after which the end is due.

## Two errors in the first fix

An independent model tester of the fix found both, and judged the replaced expected failure weaker but justified.

| Symptom | Cause and fix | Test |
|---|---|---|
| After a restore was undone, `kept_sequence` was 100 although all 1,100 orders survived | The ingress that revealed the epoch's end had been down before it, so later terms looked like a rollback's. It stayed open. Reporting the next epoch's horizon in place of its own fixed this. But another tester then got 400 for 100, over lost orders, by repeating a recovery from a copy of the logs, so that was reverted. Reporting both horizons was not tried | `RollbackTest.keptSequenceIncludesTermsThatRevealingIngressMissed` |
| After two rollbacks it was 400, although orders 101 to 200 were lost | Only the latest lost commit counted. Now all do | `RolledBackLogTest.keptSequenceExcludesOrdersAfterFirstOfTwoRollbacks` |

**Also left open.** With two ingresses, that repeated recovery gave a `kept_sequence` over lost orders with or without the reverted change.

## Two leads from reading

- **A log that grew past the lost index without advancing its horizon counted as confirmed.** The detector had samples only of entries that advance
  the horizon. It now also checks the last applied entry. `RolledBackLogTest.detectsLossInLogThatGrewWithoutAdvancingHorizon` shows it.
  If the lost entries did not advance the horizon either, a log that has grown past them is still not detected.
- **`restoreSnapshot` does not set `appliedIndex`.** That is harmless. Only a leader uses the index, and it logs the segment's context directly after
  a snapshot, which sets it. `UnconfirmedLogTest.publishesEndAfterSnapshotThatNoEntryFollows` passes without a change.
