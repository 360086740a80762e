# After a restore, the announced sequence number included lost orders

Found by an independent model tester of the operator's tools. A backup ended at 3,059, and `status` showed 3,061. The runbook has the
operator announce that number, so two firms would have taken their lost orders as kept.

**Cause.** The first leader logs a session end for each gateway with cancel on disconnect, and each takes a sequence number. So does
a publisher's result after `halt`. `status` showed only the present end, and nothing showed what a forced recovery had kept.

**Fix.** The first entry of the new epoch records the last kept sequence number, and `status` prints it. Snapshots carry the record.

**Not built.** Holding the session ends until `halt` would also hold the logons that wait for them, and does not cover results.

**Test.** `RestorePointTest`.

## After a rollback

Found by another independent model tester of the operator's tools. After every disk was rolled back, `kept_sequence` covered two lost orders.

**Cause.** The runbook starts the replicas first. They elected a leader in the old epoch, which logged two pending session ends under the lost orders' numbers
before an ingress could reveal the rollback.

**Fix.** A session end's timer runs, but expires only once that replica has applied the last commit that some ingress has reported. The tester's script passed 8 of 8 runs, and without its trigger.

**Failed attempts.**

- Starting the timer at the first ingress's connection let 923 to 1,698 orders precede the end. An independent model tester of the fix found that. Its script now shows 0 or 1.
- Counting an ingress's first heartbeat failed 2 of 3 runs. It is sent before the ingress knows the epoch, and so has no stored commit.

**Cost.** After a restart of the replicas alone, a pending end waits for the first ingress.

An ingress [without the evidence](stale-ingress-confirms-rollback.md) can still add records before another reveals the rollback. `kept_sequence` excludes them.

**Test.** `SessionEndTest.restartedReplicaPublishesEndOnlyAfterIngressHasConnected` and `UnconfirmedLogTest`.
