# Open: overload control overshoots in some seeds

Found by the developers (models) in the simulation, when two unrelated fixes changed its timeline. It is what [the earlier work on these cases](overload-tests-are-marginal.md) leaves.

**Symptom.** Each happens in one of three seeds. No order is lost or moved.

| Case | Result | Target |
|---|---|---|
| Commits take 150 ms, and the load is four times the capacity | 63% of the best goodput. In two half seconds of five, nearly all orders of the heavy senders are refused | 90% |
| The replicas lose three quarters of their capacity | Outcomes take 2.2 s at first, and still 1.4 s after 2 s | 500 ms from 2 s on |

**Cause.** Not traced. Both timelines look like an admitted rate that follows bursts of outcomes, and so alternates between too much and nothing.

Six commits were undone one at a time. Without [the relay's wait for the leader](trailing-relay-is-live.md), or without [a fix of the estimator](dense-traffic-loses-races.md), both cases pass. Neither commit touches overload control.
Without the change to the shedder's mean backlog, the results are identical.

**Fix.** None was attempted. Undoing either fix would bring back a wrong answer, and only hide this bug.

**Tests.** `ExcessLoadTest.commitDelayDoesNotLowerAdmittedRate` is an expected failure in seed 0, and `CapacityLossTest.lossOfReplicaCpuIsAnsweredQuickly` in seed 2. Their limits and workloads are unchanged, and the other seeds must pass.
A change of timing can move the failure to another seed.
