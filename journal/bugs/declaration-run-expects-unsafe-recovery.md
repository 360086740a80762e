# A simulation expected a recovery that is unsafe

Found by a model's search of further seeds of `RandomDeclarationRun`. The test was wrong, and the product is unchanged.

**Symptom.** With three replicas, seed 1050 ended in "automatic recovery is refused: only 1 disks are intact". One replica had the
log, one was wiped, and the third had never left term 0.

**Cause.** The run counted the third disk as undamaged, and expected a leader. But that disk is what `log create` leaves in place of a
lost one. The replicas report the same when the first one lags, and the other two have committed more and then lost their disks.
Recovering there would lose acknowledged orders silently, so the refusal is required. `log recover` ends it.

**Fix.** The run keeps its faults, seeds and checks. It accepts a refusal only if all replicas give this reason and a majority of
intact disks needs one in term 0, and then requires that no leader is elected.

**Cost.** None in the product. The run no longer requires a leader in this one state, in which the market waits for `log recover`
even if nothing was lost.

**Tests.** `ProvisionalSuspensionTest.keepsOneHistoryBesideReplicaThatNeverJoined`, and for the unsafe case
`RecoveryTest.createdLogBesideWipedDiskDoesNotContinueEpochOfLaggingReplica`.
