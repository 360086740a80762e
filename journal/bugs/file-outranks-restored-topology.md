# A node kept its file's replicas for good after a restore

**Found** by an independent model tester of the log, by reading.

**Symptom.** After a restore of a backup from before `member replace`, a node whose file still listed the old replica never connected to the successor.

**Cause.** A file with a replica that the topology had never had, or had dropped at the restore, counted as the newer of the two.

**Fix.** It does so only until a leader confirms that the topology has the replicas of its log. Meanwhile the node announces itself to the replicas of both, so it reaches that leader.

**Test.** `TopologyTest.followsReplicasOfLeaderAlthoughRestoreHasErasedOneOfFile`.

**Cost.** None.
