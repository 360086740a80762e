# A skewed path at the usual round trip is taken for clock error

**A [limit in principle](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path).** `ClockLimitTest` runs both executions and tests the bound.

Found by an independent model reviewer. `sweep` exempted these markets from its two limits on accuracy, and no document
said so. The exemption is gone, so `sweep` exits with 1 when it draws such a market and misses a limit.

**How it shows.** In simulation, a quarter of 30 gateways have one direction longer and the other shorter by as much.

| Clocks | Skew | Accuracy | Raw stamps | Wrong among pairs published at 0.9 to 0.999 |
|---|---|---|---|---|
| Within 5 µs | 30 µs | 72.8% | 77.6% | 17% |
| Within 50 µs | 200 µs | 67.0% | 54.3% | 57% |

**Cause.** Equal round trips are the fit's evidence that paths are symmetric ([path asymmetry](../path-asymmetry.md)). A gateway
with such a skew sends the same probes as one on a symmetric path whose clock is off by half the skew.

**Partial fix.** Baselines beyond their reported bounds show that a market has such paths. The fit now learns their share, in two classes with deviations of 20 and 100 µs, less one firm's vote.
It then corrects a doubtful baseline less, and publishes wider tails for it.

| 30 gateways with tight reports, three seeds; before, after | Skew | Accuracy in % | Raw stamps | Wrong confident pairs in % |
|---|---|---|---|---|
| Within 5 µs | 30 µs | 72.8, 72.8 | 77.6 | 17, 17 |
| | 60 µs | 74.7, 80.8 | 77.6 | 28, 0 |
| Mixed | 60 µs | 67.3, 69.6 | 59.0 | 32, 37 |
| | 200 µs | 70.7, 70.3 | 59.0 | 68, 0 |
| Within 50 µs | 200 µs | 67.0, 64.9 | 54.3 | 57, none published |
| With outliers | 60 µs | 72.9, 76.9 | 72.2 | 28, 0 |
| | 200 µs | 77.7, 75.0 | 72.2 | 22, 0 |

**Cost.** Up to 2.7 points of accuracy in those markets, which publish few confident pairs. The accuracy of 32 kinds of market without a skew changed by less than 0.1 points. Two firms with false reports can make the fit correct the others less.

**Failed attempt.** Learning the shares also in the fit that presumes good clocks raised the first row only to 75.6%, and cost 4.9 points in a market of ten wide clocks on even paths.

**What remains.** A skew that stays within the reported bound, or without one. A clock that is right behind a skew of 30 µs, and one that is 15 µs out on an even path, then send the same probes and the same true report.
Leaving both uncorrected would give up corrections on even paths.

**Tests.** `ScenarioSimulationTest.hiddenSkewCausesNoOverconfidence` and `hiddenSkewKeepsDeclaredBoundsAndFlagsNoClock`.

`ClockLimitTest.pathThatBecomesUnevenDoesNotMoveRightClock`, an expected failure, shows a right clock that a skew of 500 µs moves by 316 µs.
