# One blocked port stopped the market once its replica led

Found by an independent model tester of the operator's tools.

**Symptom.** An ingress could not reach one follower's port for fragments. `status` exited with 0. After a transfer to that replica,
no order was acknowledged, and the leader was not replaced.

**Cause.** `status` checked only the admin and log ports, and the comparison of the replicas only the port of the time probes.

**Fix.** Ingresses and root relays stay connected to every replica. A replica now counts one that lacks its connection for fragments,
keys or stripes as silent, and names it in its status. The ports for missing batches and for backfill are not checked.

**Cost.** A leader that alone lacks such connections is replaced even if they would have returned soon, and the transfer pauses
trading. A follower that lacks them is no target for an automatic transfer.

**Test.** `LeaderSelectionTest.replacesLeaderWithBlockedPort`.
