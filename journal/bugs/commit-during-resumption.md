# Commits during a resumption were lost with one disk

Found by an independent model tester of the log, on real processes.

**Symptom.** Three replicas lost power while one was being resumed, and the leader returned on an empty disk. About 20
acknowledged orders were lost and their sequence numbers assigned again, in 3 of 3 runs.

**Cause.** The leader took the excluded replicas from its last record. Once the second record of a resumption was appended,
the resumed replica's confirmations committed the entries between the two records. Their headers still excluded it, so if
its log ended there, the recovery gate left that log out of the floor. The model missed this because it changed the
suspensions in one record.

**Fix.** A replica counts for a position only if neither the last record nor the record at that position excludes it.

**Cost.** A resumed replica counts at most one write later.

**Tests.** `SuspensionSafetyTest.keepsCommitsAtEveryStepOfResumption` lost a commit in all four variants: three and five
replicas, empty and old disks. `model/check` plants the old rule as `COUNT_BEFORE_RESUMPTION`.
