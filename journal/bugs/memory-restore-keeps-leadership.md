# A leader that resumed from a snapshot of its memory hid its lost commits

Fixed. Found by a model's review of the code's assumptions, together with [repeated keys](keys-repeat-after-memory-restore.md). No virtual machine was available, so the bug and the fix were shown only in simulations.

**Symptom.** A leader and a majority of the replicas resume together, and the orders since the snapshots are lost. A witness that connected only after the log had outgrown its commit stopped nothing.

**Cause.** A [lineage](../rollback-witnesses.md) identified a commit by its leadership and index. The resumed leader keeps its leadership, so both histories had the same lineage.

**Fix.** A witnessed commit also has the *fingerprint* of its entry: a hash of the first 512 bytes, which include the proposal's time in nanoseconds. Each replica reads the entry at that index
(`CommitAuditor`), and treats a commit with another fingerprint as one of an unknown leadership. The existing rules then stop the market and lower `kept_sequence`.
A witness keeps each reported commit, and each receipt that it has not seen from a leader, until the leader has sent 100 more updates (`RetainedCommits`).

| Option | Verdict |
|---|---|
| A new leadership identifier every second | The 1,024 spans of a lineage would last for 17 minutes |
| A new identifier after a jump of the clock, or a lost connection | A resumed guest need not see a jump, and its first commits precede either sign |
| Hashes at growing distances in the replica's memory | A short lost history falls between two of them |
| Read the entry on the control thread | A hung disk would stop the heartbeats and `status` |
| Withhold the registry until the entry is read | A firm could delay every revocation by presenting old receipts |
| **Read it on a thread of its own, and stop the market afterwards** | The market can trade for one more check interval of 50 ms, plus the read |

**Cost.** The leader hashes at most 512 bytes of each entry. A witness writes a second file with each change, and a receipt has 11 more characters. All are trailing fields or new files, so no format level is needed.

**What remains.** A commit cannot be checked after retention has deleted its entry, or if a node of 0.4.0 has passed it on. The fork is not located within its leadership, so `kept_sequence` is that leadership's start.

**Later finds.** A model tester's reading showed two more bugs, which tests then confirmed.

| Bug | Fix | Test |
|---|---|---|
| If the lost history had a later election, the witness's only fingerprint was of a leadership that the log lacks. The forked one passed for common, and `kept_sequence` was 4 instead of 2 | A witness keeps the last commit of each of its last 16 leaderships, which adds up to 6 KB to its files | `RolledBackLogTest.keptSequenceExcludesForkBeforeLostElection` |
| A replica dropped a check that it could not make yet. If only markers were readable at the index, it also cached the commit as checked | The check stays pending until the next entry is on disk, or the backfill has ended | `RollbackDetectorTest.forkAtIndexOfMarkerIsFoundOnceNextEntryIsReadable` and `forkIsFoundOnceBackfillHasReachedIt` |

A fork that ends before the witnessed commit [still passes for common](short-fork-overstates-kept-sequence.md).
That tester's runs found no loss, but several were incomplete on an overloaded host: those of receipts across elections, retention and mixed releases timed out part-way, and those of a duplicate leader and a lost model gave no verdict.

**Tests.** `RollbackDetectorTest.lateWitnessRevealsLeaderThatResumedFromMemorySnapshot`, `ForkedLeadershipTest`, and `RolledBackLogTest.keptSequenceExcludesForkedLeadership`.
