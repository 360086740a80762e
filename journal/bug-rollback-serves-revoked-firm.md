# Open: a relay serves a firm whose revocation a rollback has lost

Found by an independent model tester of the operator's tools.

**Symptom.** Every replica's disk was rolled back to before a revocation. The replicas and a relay started first, and the revoked firm read the feed.
It could still replay after the ingress had revealed the rollback.

**Cause.** Until an ingress connects, [the rollback cannot be noticed](bug-rollback-of-every-disk.md), so a leader gives the relay the old list of firms.
Only a leader sends that list, and none is elected once the loss is known. The relay keeps it until the operator stops the relay for the forced recovery.

**Rejected.** Closing the feed whenever most replicas lack an observed commit. Their reports are up to 500 ms old, so two lagging followers could close a healthy feed.

**Not tried.** The replicas' heartbeats could tell the relays of a proven loss. That leaves the time before the ingress connects.

**Test.** `RollbackTest.relayServesNoFeedAfterLateIngressRevealsRollback` is expected to fail. The simulation has a fixed list of firms, so the test asserts that the feed closes for all, as it does after a restore.
