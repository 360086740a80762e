# A noisy clock won races with bursts

Found by an independent model tester.

**Symptom.** An honest gateway that sent ten orders at once won 78 to 86% of six-way ties with 500 µs of jitter, and 96% with 50 µs.

**Cause.** Its first order got the earliest of its ten times, while the penalty and the published distribution assumed one draw.

**Fix.** `SequenceRule` raises each time to the previous one, so a later order never advances an earlier one; see [the decision](../bursts.md).
On real processes the clock now wins 16% with 500 µs and ten orders, and 22% with 50 µs and 100 orders.

**Three more ways to gain from noise** showed while testing it:

| Cause | Fix |
|---|---|
| Without bursts, 50 µs of jitter still won 33% | The penalty reaches that of a wide clock at 60 µs instead of 70, with the square of the deviation instead of its sixth power |
| Jitter that outgrew the report shrank the error that the report allowed. The clock lost its correction of 22 µs, and won 2.4 to 2.7 shares | That limit uses the lowest jitter since the baseline, and ignores jitter that the report cannot cover |
| A client that changed `stepCount` in every probe gave no jitter sample, so it stayed `COLD` without a penalty | A signal within 64 probes of another restarts nothing |

**Cost.** See the decision.

**Tests.** `BurstOrderingTest`, `BurstRaceTest`, `BurstCaseTest` and `GatewayClockEstimatorTest.signallingStepsInEveryProbeHidesNoJitter`.
