# A rollback to before a witness's addition went unnoticed

Fixed. Found by independent model testers of the log and of the operator's tools.

**Symptom.** The disks were copied, `member add` added a relay, 400 orders were acknowledged, and the copies were put back. The running relay was refused as
"not authorized", and the market reused the sequence numbers.

**Cause.** A replica closed the connection of a name that its rolled-back topology lacked, before it read the lineage. A node that was added after a restore would
not have revealed a return to the previous epoch either, since only a stored lineage of that epoch counted.

**Fix.** A certificate of the cluster whose name is neither a member nor removed may send one report on a connection, five times a second, and gets nothing. A lineage
also ends every epoch of its site that it continues. Two rules keep a lost key from stopping the market:

- Only a leader that has committed an entry judges the report. Any other replica may not have applied the name's removal yet. The leader sends no list of firms until it has judged.
- The report must name a leadership of the log's current epoch. A restore can erase both a node's addition and its removal, but that node never learns the new epoch's random identifiers.

**Cost.** A rolled-back cluster with only such a witness elects a leader, which resigns after its first commit.

**Tests.** `ChangedClusterRollbackTest.nodeAddedAfterCopyRevealsRollback` and `nonMemberThatNeverSawEpochStopsNothing`.
