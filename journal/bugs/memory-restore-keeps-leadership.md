# Open: a leader that resumes from a snapshot of its memory hides its lost commits

Found by a model's review of the code's assumptions, together with [repeated keys](keys-repeat-after-memory-restore.md). No virtual machine was available, so it was shown only in a simulation.

**Symptom.** A leader and a majority of the replicas resume together, and the orders since the snapshots are lost. A witness that connects only after the log has outgrown its commit stops nothing.

**Cause.** A [lineage](../rollback-witnesses.md) identifies a commit by its leadership and index. The resumed leader keeps its leadership, so both histories have the same lineage.

**Attempts.** A witness that connects earlier does stop the market, which a receipt did not before. For the rest, these options were considered and none was built:

| Option | Obstacle |
|---|---|
| A new leadership identifier every second | The 1,024 spans of a lineage would last for 17 minutes |
| A new identifier after a jump of the clock | A resumed guest need not see a jump, and its first commits precede its time daemon's correction |
| The feed's running hash in each witnessed commit | It would find every case. The judge must read the hash at any earlier index, also after retention, and lineages, receipts and witness files need new versions |

Do not resume replicas from snapshots of their memory. To go back, use `log restore`.

**Test.** `RollbackDetectorTest.lateWitnessRevealsLeaderThatResumedFromMemorySnapshot`, an expected failure.
