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

**Still open.**

- Under queues of 8 ms, a flagged step can be lost later.
- A clock that logs on 500 µs out with a true report, and is set right after its baseline has settled, is flagged and miscorrected on that path. The baseline's offset had passed for asymmetry. No fix was tried.

**Test.** `StepInNewBaselineTest`, with an expected failure for each open case.
