# An ingress without a leader rejected a valid token for good

Found by an independent model tester of the clients, with a zone cut off during a `firm rotate`.

**Cause.** The ingress answered `NOT_AUTHENTICATED` from a registry that it could not update. That is final, so the client never
tried the healthy ingress. Only the relay had been fixed.

**Fix.** Without a leader, or without a majority of the replicas, an ingress answers wrong credentials with `UNAVAILABLE`.
Credentials that really are wrong are then rejected only after the failover.

**Test.** `AdmissionLimitsTest.retriesCredentialsThatOnlyIngressWithoutLeaderRejects`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
