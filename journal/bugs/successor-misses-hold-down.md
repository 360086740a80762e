# A slow leader's successor missed the hold-down

**Found** by `LeaderHealthTest`, when a change to the clock summaries moved the simulation's timing.

**Symptom.** Where leading made any replica slow, the leadership moved three times instead of once.

**Cause.** A leader transfers in the same cycle in which it first reports itself as slow. A follower that saw the new term before
that report never knew a slow leader, and started no hold-down.

**Fix.** For the first 500 ms of a term, the previous leader's report also starts the hold-down.

**Test.** `LeaderHealthTest.replacesLeaderOnlyOnceIfLeadingMakesAnyReplicaSlow`, unchanged.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
