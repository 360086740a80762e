# A backup of a partitioned follower lacked acknowledged orders

Found by an independent model tester of the operator's tools. `log backup` of a follower that was cut off from its peers
exited with 0, but lacked 4,000 of 4,200 acknowledged orders. The follower's `/ready` was 200.

**Cause.** The command reads only files, and those of a partitioned follower look like those of an idle market. Readiness required no leader.

**Fix.** A running replica increments a counter in its `lock` file whenever its log is durable up to the leader's previously sampled commit position.
`log backup` and `orders` wait for two increments. After 15 s they use what the replica holds, and exit with 2. That also covers a paused follower,
and needs no admin certificate. A replica is not ready after 5 s without a leader.

**Cost.** One thread in each replica writes 8 bytes every 100 ms, without a sync. A backup of a running cluster without a leader takes
15 s longer and exits with 2, although it is usable.

**Limits.** A backup of a stopped replica exits with 0, even if the others have traded since. `verify` does not read the counter, since it names the range that it checked.

**Open,** without a test. An independent model tester of the fix limited a follower's link to 1.2 Mbit/s. Both commands exited with 0 without seconds of acknowledged orders, because the
follower takes the commit position from appends that were queued. Once, a restart during the wait reset the counter, and a ready replica gave exit status 2.

**Test.** `OperationsTest.backupReportsFollowerThatLacksAcknowledgedOrders`, `OperationsTest.replicaWithoutLeaderIsNotReadyAndYieldsUsableBackup`,
`IncompleteSourceTest.ordersReportsReplicaThatIsBehindItsLeader` and `CatchUpCounterTest`.
