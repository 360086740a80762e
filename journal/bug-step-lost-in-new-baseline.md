# A step in a new baseline was never flagged

Found when a model tester's script left a step of 500 µs unflagged in one of three runs on an overloaded host. That run's cause is not established; simulation shows the same symptom.

**Symptom.** A clock 1.5 ms away reported 20 µs, stepped by 500 µs, and stayed healthy and uncorrected, outside its declared bound.

**Cause.** A baseline absorbed a step in its first 0.8 s, or one within its noise. Congestion restarts a young baseline, which also discarded a flagged step.

**Fix.** The host's two clocks show a step without network noise. One that exceeds twice the recent reports and the jitter's extent, plus a harmless error, is *deferred*: it is corrected and can be flagged at once,
but the baseline does not see it. It is released when the baseline has 4 s of probes and is precise enough to follow it, or when causality or the market offset contradicts it.

Simulated markets of six firms, of 100, in which the clock ended unflagged or over 100 µs out:

| Step | Queues up to | One worker: before, after | Two workers: before, after |
|---|---|---|---|
| 0.1 to 3 s after the logon | None | 21, 0 | 21, 0 |
| | 1 ms | 36, 0 | 64, 0 |
| | 8 ms | 62, 7 | 82, 30 |
| 4 to 10 s after it | 1 ms | 4, 0 | 13, 0 |
| | 8 ms | 10, 2 | 32, 19 |

In every remaining case the clock was flagged at first.

**Failed attempt.** Making every step of over 200 µs significant did not protect it from a restart.

**Cost.** On a long path, a clock with a false report that is set right gives the same probes. It was flagged and miscorrected if the baseline had settled, and now also is in a new baseline.

## A flagged step was lost later

**Cause.** A released step was only part of the filter's shift. When queues made that insignificant, the baseline absorbed it.

**Fix.** It is then deferred again, unless the transits prove its reversal. The last row above became 1 and 6 markets, and the third 5 and 11.

## A reversed step stayed corrected

Found by an independent model tester of the first fix, which caused it.

**Symptom.** 0.3 s after its logon on a path of 1 ms, a clock stepped by 500 µs and was slewed back, or its host's monotonic clock lost 500 µs. The exact clock stayed flagged, and was placed 500 µs early.

**Cause.** The unsettled baseline absorbed the opposite movement, and the deferred step was added to it.

**Fix.** A proven opposite movement is subtracted from the deferred step, and restarts the baseline. Of 840 simulated reversals from 0.1 s after the logon on, 451 ended flagged or miscorrected before, and none does now.
The tester's script shows errors of at most 2 µs on real processes.

**Cost.** A step in a session's first 0.1 s counts as an error at the logon, since no earlier offset could show its reversal. Queues can resemble a reversal. With those of 8 ms, the third row is now 20 and 24 markets, and
the last 2 and 7. With those of 1 ms, one of the 400 markets fails.

**Failed attempts.** Undoing the subtraction when the proof reverses gave 18 and 18 in the third row. Accepting only proofs on the shortest path gave 18 and 20. Neither was kept.

## A repaired clock stayed flagged

**Symptom.** A clock logged on 500 µs out with a true report, and was set right 6 s later. On the long path it stayed flagged, and was miscorrected by 500 µs.

**Cause.** The baseline's offset had passed for asymmetry, so the repair was a shift away from true time.

**Fix.** A shift beyond the report starts a new baseline if the report at the old one allowed such an error, the report has since narrowed by over half the shift, and an even path would mean that the clock
is now within its report, or has less than half the estimated error.

**Cost.** A step away from true time goes unflagged if the path's asymmetry matches it and the report narrows falsely by as much. A logon after that step was never flagged either.

## Still open

- Under queues of 8 ms, a step can lose its flag or part of its correction, as counted above.
- A repair without a narrower report, or on a path whose asymmetry hid most of the error. A right clock that steps away gives the same probes and reports.

**Test.** `StepInNewBaselineTest`, of which `queuesThatResembleReversalOfStepEndNoFlag` is an expected failure.
