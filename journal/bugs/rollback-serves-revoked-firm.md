# A relay served a firm whose revocation a rollback had lost

Fixed. Found by an independent model tester of the operator's tools.

**Symptom.** Every replica's disk was rolled back to before a revocation. The replicas and a relay started first, and the revoked firm read the feed.
It could still replay after the ingress had revealed the rollback.

**Cause.** Until an ingress connects, [the rollback cannot be noticed](rollback-of-every-disk.md), so a leader gives the relay the old list of firms.
Only a leader sends that list, and none is elected once the loss is known. The relay kept it until the operator stopped the relay for the forced recovery.

**Fix.** A replica's registry heartbeat, every 500 ms, says whether a commit is lost: its log contradicts the commit, or there is no leader and a majority
of intact replicas know of a commit beyond every connected log. A relay then ends its sessions and refuses logons with `UNAVAILABLE`, until no
connected replica of that epoch reports the loss and a leader has sent the list again.

In the tester's script, the revoked firm read 200 records after the ingress's start before the fix, and none with it or without the rollback.

**Rejected.**

- Closing the feed whenever most replicas lack some observed commit. Two followers that lag at different times could close a healthy feed.
- Closing it after every restart until an ingress connects. No firm could replay while the ingresses are down, and a stale ingress would open it.

**Cost.** The admin `Heartbeat` is one byte longer. No firm can replay from a known loss until the operator's `halt`.

**Second fix.** The firm could still read the feed until an ingress connected. Each relay is now [a witness](../rollback-witnesses.md) itself, and gets no
list of firms from a log that lacks a commit that it has seen.

**Tests.** `RollbackTest.relaysThatStartBeforeIngressesServeNoFeed`, `RollbackTest.relayThatSawLostCommitNeverLoadsOldRegistry`,
`RollbackTest.relayServesNoFeedAfterLateIngressRevealsRollback`, which now runs the registry's publishers and a subscriber,
`RollbackTest.relayEndsOpenSessionAtReportedLoss`, `LostCommitRegistryTest` and `RecoveryGateTest.commitIsMissingOnlyIfMajorityLacksSameCommit`.
