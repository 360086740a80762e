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

## The node's correction of the jump

**Symptom.** With no time probe for 3.5 s, two to four clocks were still flagged, and moved by up to 3.1 ms for up to 0.7 s, in three of three runs of a model tester.

**Cause.** The hold kept only the correction, while the filters went on learning from the wrong market time. The recorded probes of two such runs showed:

| Sessions | What they learned |
|---|---|
| Those that logged on during the jump | Their baseline included it. The node's step back was then their own slew, until they could vote 0.8 s later |
| Those that voted for the jump, and left before the step | The common offset kept the jump, unconfirmed. Seconds later its limit pulled it back, which every new session took for a slew of up to 445 µs |

**Fix.** `JumpHold` keeps transits out of the filter while a jump or a logon is unverified, and while [the node corrects its time](wider-node-bound-admits-false-shift.md). The filter then sees only the net movement.
Overdue time probes also lift the limit of one hold in 800 ms, because no firm can cause them.

On real processes of a busy host, the tester's script flagged clocks in 3 of 7 runs before, and in none of 8 afterwards. Six of those were replayed, and had no correction over 8 µs.

**Cost.** A jump of a gateway's own raw clock is corrected up to 100 ms after its verification, instead of after the jump.

## What remains

Both cases need time probes that are lost, but for under 100 ms so far.

- A session holds its correction at most once in 800 ms. A second jump within that time is corrected and flagged. Without the limit, a firm that jumps in every round trip of the time probes would never be corrected.
- A logon on a worker whose other sessions show no jump is not held.

**Tests.** `UnverifiedJumpTest` and `LostMarketTimeTest.flagsNoClockThatLogsOnDuringUnverifiedJump`, of which eight cases failed before. `flagsNoClockAfterJumpsInLongLossesOfTimeProbes` failed in two of four cases before the second fix. `secondJumpNeitherFlagsNorMovesClock` is an expected failure.
