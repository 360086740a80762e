# `status` ignored a partition between followers

Found by an independent model tester of the operator's tools.

**Symptom.** It exited with 0, and the rolling restart then stopped the market.

**Cause.** Only ingresses and relays reported the replicas that they could not reach.

**Fix.** Replicas report them too.

**Test.** `ElectionLivenessTest.followerReportsPeerThatItCannotReach`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
