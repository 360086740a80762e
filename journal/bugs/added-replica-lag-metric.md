# An added replica had no lag metric

**Found** by an independent model tester of the operator's tools.

**Symptom.** `bilbrook_log_follower_lag_bytes` had no series for an added replica, so `BilbrookReplicaLagging` could not fire for it, and kept one for a removed replica.

**Cause.** The series were registered once, from the cluster file.

**Fix.** Each scrape takes them from the topology.

**Test.** `MemberCommandTest.growsToFiveReplicasAndShrinksToThreeOthers`.

**Cost.** None.
