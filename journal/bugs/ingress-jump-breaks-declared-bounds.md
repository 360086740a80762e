# A jump of an ingress's clock broke declared bounds until a probe returned

Fixed. It was stated as a limit in principle. An independent model reviewer rejected that, and a model tester showed it on real processes.

**Symptom.** An ingress's clocks jumped by 1.8 ms while its time probes were dropped for 280 ms. Up to 207 pairs broke their declared bounds, by up to 1.6 ms.

**Cause.** The causal bracket of a gateway's clock follows the ingress's time within a round trip, as if the gateway's clock had moved. Only a time probe can tell the two apart.

**Fix.** The two executions need no opposite answers: a bound can cover both. `JumpAllowance` keeps each session's bracket from the last verified time, and adds the movement since then to the declared bound.

| Option | Verdict |
|---|---|
| Add the longest unverified gap between two readings | Rejected. Each sleep of an idle worker would add up to 1 ms, and a clock that stood still leaves no gap |
| Hold a slot until a probe has returned | Rejected. It adds up to 10 ms to every order |
| Add the movement to the node's bound, which the estimator takes | Rejected. A firm could then weaken its own flags with false monotonic times |

**Cost.** A bound grows by the difference between two brackets, for about 10 ms. Nodes on one kernel pay nothing. A session that starts during the jump has no earlier bracket, and [needed another fix](bounds-need-true-report.md).

**Test.** `UnverifiedJumpTest`.
