# Good clocks were flagged during and after an outage of the replicas

Found by an independent model tester of the clients' record.

**Symptom.** Two of three replicas were paused for 30 s while market time slewed at 20 ppm. Nine or ten of ten clocks with true reports were flagged `BOUND_REFUTED`.

| Cause | Fix | Test |
|---|---|---|
| A worker discarded its fit only when the offset to UTC changed, which needs a majority. The old market offset then refuted every report | A fit that is over 3 s old refutes no report by causality, nor by the shift of a worker's only firm. Reporters' bounds then cover their causal brackets. A shift against the peers is still flagged | `GoodClockTest.slewOfMarketTimeInOutageFlagsNoClock` and `driftAgainstPeersIsFlaggedInOutage` |
| The next leader fitted the summaries from before the outage, which ingresses resend with their backlog | A summary enters the fit only if its source has closed a slot of the last 3 s | `BackloggedSummaryTest` |

**Cost.** Reporters have causal bounds for the first 0.6 s after such an outage, and after a logon to a market that was empty for 3 s.
