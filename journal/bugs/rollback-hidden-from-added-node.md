# A rollback to before a witness's addition went unnoticed

Fixed. Found by independent model testers of the log and of the operator's tools.

**Symptom.** The disks were copied, `member add` added a relay, 400 orders were acknowledged, and the copies were put back. The running relay was refused as
"not authorized", and the market reused the sequence numbers.

**Cause.** A replica closed the connection of a name that its rolled-back topology lacked, before it read the lineage. A node that was added after a restore would
not have revealed a return to the previous epoch either, since only a stored lineage of that epoch counted.

**Fix.** A certificate of the cluster whose name is neither a member nor removed may send one report on a connection, five times a second, and gets nothing. A lineage
also ends every epoch of its site that it continues. Two rules keep a lost key from stopping the market:

- A replica judges the report only once it has applied an entry of the current leader. Until then it may not have applied the name's removal. The leader sends no list of firms until it has judged.
- The report must name a leadership of the log's current epoch. A restore can erase both a node's addition and its removal, but that node never learns the new epoch's random identifiers.

The first fix let only the leader judge. An independent model tester then moved two replicas after the copy: the added relay knew only the address of a follower,
and reported to it for 70 s while 300 orders were gone. A follower now judges too. One that has missed a removal within its leader's term hears the removed node, as it would a member.

**Cost.** A rolled-back cluster with only such a witness elects a leader, which resigns after its first commit.

**Tests.** `ChangedClusterRollbackTest.nodeAddedAfterCopyRevealsRollback`, `nodeAddedAfterCopyRevealsRollbackToFollower` and `nonMemberThatNeverSawEpochStopsNothing`.
