# An unverified jump of an ingress's clock flags and moves right clocks

**Open** in part. Found by an independent model tester, on real processes.

**Symptom.** An ingress's clock jumped by 1.8 ms while its time probes were dropped. Right clocks were flagged `BOUND_REFUTED` for up to 2.5 s, and moved by up to 1.8 ms for up to 1.5 s.

| Case | Cause | Fix |
|---|---|---|
| No time probe was answered for 3 s | The estimator took the node for one without a remote peer, which needs no verification | It uses the verified time of [the declared bounds](bounds-need-true-report.md) |
| The gateway logs on after the jump | A new session has no earlier bracket, and so sees no jump. Its baseline also passed for a shift since the previous session, which the next session inherited | A new session keeps its inherited error while another session's jump is unverified, or if no time probe was answered for 100 ms |
| The first probe after the loss has queued for as long as the jump | It looks like one without a jump, and ended the wait 2 ms before the node's bound grew | `JumpVerification` awaits two answers |

Holding every new session until a probe returns was rejected: it would leave a wrong clock uncorrected for 10 to 20 ms after each logon and handover.

**Cost.** A clock that really jumps, or is first seen, during a loss of time probes stays uncorrected until they return. Its declared bounds cover the error.

**What remains.**

- A session holds its correction at most once in 800 ms, so that a firm cannot keep it by jumping. A second jump within that time is corrected and flagged.
- A logon within 100 ms of the last answer, on a worker whose other sessions show no jump, is not held.
- With the fix, the tester's script ran twice on an overloaded host, with two jumps each. In each run one of the ingress's four clocks was moved by 1.2 to 1.7 ms, for up to 0.4 s, and flagged for 1.5 s.
  In three of three runs of another model tester, with no time probe for 3.5 s, two to four clocks were flagged, and moved by up to 3.1 ms for up to 0.7 s. Neither was traced.
  No order left its declared bound. The cause was not traced.

**Tests.** `UnverifiedJumpTest` and `LostMarketTimeTest.flagsNoClockThatLogsOnDuringUnverifiedJump`, of which eight cases failed before. `secondJumpNeitherFlagsNorMovesClock` is an expected failure.
