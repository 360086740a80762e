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

**Fix.** A session end's timer runs only once an ingress has connected to that replica. The tester's script passes, also without its trigger.

**Cost.** After a restart of the replicas alone, a pending end comes 1 s after the first ingress has connected.

**Limit.** By reading, records that an ingress [without the evidence](bug-rollback-of-every-disk.md) adds before another reveals the rollback still count as kept.

**Test.** `SessionEndTest.restartedReplicaPublishesEndOnlyAfterIngressHasConnected`.
