# `bench` exited with 0 although most deliveries missed the spread

Found by an independent model reviewer of the checker.

**Symptom.** On an idle machine with 32 cores, 10 of 11 runs did not judge `spread` or `punctual_refusal`, and exited with 0. In one, 67% of the deliveries were late.

**Cause.** `HostCapacity` excuses twice the stall share, which is the longest CPU wait of any one thread, the service's own included. From 50% on it excuses every miss, of any size, and a promise that is not judged leaves the exit status at 0.

**Fix.** Each miss needs its own stall, of a host or of that client's thread, which overlaps it and is long enough. No counter of a service thread is read. See [the evidence of stalls](../stall-evidence.md).

**Test.** `ExemptionLimitTest.runInWhichEveryBatchMissesSpreadDoesNotPass`, `lateDeliveryNeedsLongOverlappingStallOfOwnThread` and `refusalNeedsOverlappingStallOfOwnThread`.
