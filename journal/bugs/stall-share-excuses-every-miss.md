# Open: `bench` exits with 0 although most deliveries miss the spread

Found by an independent model reviewer of the checker.

**Symptom.** On an idle machine with 32 cores, 10 of 11 runs did not judge `spread` or `punctual_refusal`, and exited with 0. In one, 67% of the deliveries were late.

**Cause.** `HostCapacity` excuses twice the stall share, which is the longest CPU wait of any one thread, the service's own included. From 50% on it excuses every miss, of any size, and a promise that is not judged leaves the exit status at 0.

**Fix.** None was attempted. Read the report's `unjudged` keys and its share of late deliveries.

**Test.** `OpenCheckerBugsTest.runInWhichEveryBatchMissesSpreadDoesNotPass`, an expected failure.
