# Published probabilities are miscalibrated on uneven paths

**Open** where reports are absent or loose; the avoidable errors found so far are fixed. Found in simulation; see [path asymmetry](../path-asymmetry.md).

**Symptom.** Published probabilities were off by 0.09 to 0.35.

**Cause.** Probes show only the sum of a clock's error and its path's asymmetry. Adding x to the clock, taking x from the downlink and adding it to the uplink
changes no probe. The unresolved part is one constant for each gateway, and does not average out over its orders. A probability that is right over all the markets with
those probes is therefore wrong in each one. [A skew at the usual round trip](hidden-skew.md) is the extreme case. The wide tails add to the error on purpose.

**Failed attempt.** Narrower tails calibrate large markets better, and small ones hardly at all. They make confident race pairs wrong, which misleads more.

| `bilbrook sweep --kinds 9 --seed 3`; tail extensions | Calibration error, 30 or more gateways | 10 or fewer | Kinds with over 15% of the confident race pairs wrong |
|---|---|---|---|
| **8, 7, 6 and 5 deviations** | 0.13 to 0.18 | 0.15 to 0.32 | 0 |
| 4 and 2 | 0.04 to 0.12 | 0.09 to 0.30 | 8 |
| None | 0.05 to 0.12 | 0.10 to 0.29 | 7 |

**Second attempt.** [Learning the share of hidden skews](hidden-skew.md) removed most wrong confident pairs where reports reveal the skews. The calibration error in those seven kinds of market was 0.06 to 0.18 before, and
0.06 to 0.19 after. The test's skew is within its report: a right clock behind delays of 270 and 220 µs sends the probes of a clock that is 25 µs slow behind 245 µs each way, and one of its peers is 24 µs slow.

Racing orders are close in true time, so the same gap between two published times is weaker evidence for them than for other orders. The service does not know which orders race, and
publishes one probability for both.

**Test.** `AvoidableCalibrationErrorTest`. The earlier test, of one skew within its report, asked for an answer that the probes do not hold.

## With the filter

[The filter](../clock-filter.md) publishes no wide tails. Mean calibration error of four markets with `sweep --case --seed 1`; each column adds to the previous one:

| Case | Filter | Shared errors relative to the largest group | A report less 7 µs, narrower noise, more accurate clocks in the prior | A class of clocks as wrong as their tight reports |
|---|---|---|---|---|
| `even` | 0.056 | 0.044 | 0.045 | 0.046 |
| `ptp-uneven-40` | 0.117 | 0.118 | 0.047 | 0.056 |
| `uneven-200` | 0.081 | 0.081 | 0.088 | 0.050 |
| `overloaded-host` | 0.107 | 0.108 | 0.129 | 0.067 |
| `zone-bias-reference` | 0.132 | 0.103 | 0.102 | 0.046 |
| `zone-bias-no-report` | 0.167 | 0.167 | 0.167 | 0.167 |
| `vms-ptp-no-report` | 0.210 | 0.210 | 0.180 | 0.178 |

The last column also applies the 7 µs to references. These priors were fitted to simulated reports, which are 1.3 times a clock's worst error.

## An offset that several firms share

**Symptom.** Accurate clocks without reports, a quarter of them behind [a hidden skew](hidden-skew.md), were ordered up to 16 points worse than by their stamps. The 4 points that were documented came from too few kinds of market.

**Cause.** The fit took each baseline for an independent error. Several firms with the same offset have a common cause, and a distant group's is already taken for its route's.

**Fix.** `SharedOffset` finds such firms within a path group. Their offset is left uncorrected, and enters their published deviation. That does not apply if their reports show it, if it exceeds their one-way delay, or if it is that of their workers.

| Seeds that were not used for tuning; before, after | Kinds | Over a point below raw stamps | Mean against raw stamps, points | Over 0.08 too confident |
|---|---|---|---|---|
| Hidden skews of 30, -60 and 200 µs; 10, 30 and 100 accurate clocks with tight reports or none; spans of 0, 10 and 40 µs; two markets from seed 6100 | 54 | 28, 16 | -2.7, +0.2 | 19, 4 |
| `sweep --kinds 50 --markets 2 --seed 8807`, in which one kind changed, by -0.2 points | 50 | 2, 2 | | |

**Failed attempt.** Without a likelihood ratio, the rule found 8 of 16 misses on tuning seeds, but also coincidences among ten wide clocks, which raised one kind's overconfidence from 0.04 to 0.19.
With the ratio alone, 11% of the markets of 30 wide clocks had a false offset. With both, at most 3.3% do.

**Cost.** Firms at the usual distance whose common time source is wrong keep that error, unless their reports show it. Behind a real skew of 200 µs, their probabilities are 0.3 too cautious.

**The target cannot hold in every market.** Give `peak.toml` exact clocks, with each clock's steady error as its path's hidden skew, and the same reports, which stay true. The probes are the same, so the service's gain of about 25 points
becomes a loss of that order. A service that is never a point below raw stamps can therefore correct no baseline.

## What remains

A hidden skew of one firm, or one near the scatter of the others, still costs up to 16 points; `hiddenSkewOfOneGatewayKeepsAccuracyOfRawStamps` is an expected failure.

[The attribution](../calibration.md) separates sampling noise and [a limit in principle](../../docs/concepts/limits.md#probabilities-of-errors-that-probes-hide) from this bug, and has the fixes.
Inside that limit, errors of 0.35 remain, as large as before.

An independent model reviewer found that the limit proves only an error above 0.08, not one of this size. `UnevenPathCalibrationTest`, an expected failure, measures 0.35.
