# The oldest retained batches could not be replayed while a replica was replaced

Found by an independent model tester of the feed. `tail` from the oldest retained sequence number printed nothing in
30 s, and an expired one got no `BEFORE_START`.

**Cause.** A relay took a position for expired only if every replica that answered said so, and a backfilling replica
says "unavailable". A replay first asks for its model, and goes on without one only if that has expired. A lagging
follower also answered "unavailable" for an expired sequence number, because it lacked the last released batch.

**Fix.** A majority's `BEFORE_START` decides once no replica has supplied the position, and a lagging follower answers for
the sequence number that was asked for.

**Cost.** None.

**Tests.** `FeedReplayTest.findsRetentionEdgeWhileOneReplicaIsBackfilling` and `laggingReplicasReportExpiredSequence`.
