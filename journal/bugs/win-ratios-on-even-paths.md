# Win ratios outside 0.7 to 1.3 on even paths

**Open** for [a small, distant zone](#a-small-distant-zone) with a large mean error.

`sweep --case` missed its win ratios of 0.7 to 1.3 for clocks that drift or step (`--seed 3001 --markets 4`). It was not sampling noise: with true offsets, the same
races gave 0.92 to 1.09. Nor was it the drift or the step. Each clock's residual over time showed two causes.

## A logon just before the end of a block

The session's first block then had one or two probes, so its floors started with a deviation of 300 µs. That stayed in the slew's deviation for seconds, and a clock that
had moved was penalized for it by 30 to 150 µs. **Fixed:** the first block waits up to 0.2 s for three transits in each direction.
`ClockHistoryTest.logonJustBeforeEndOfBlockLeavesSlewPrecise` failed before. Making the recent delay follow the first blocks at once gained nothing.

## The largest group's mean error

In one market the 59 ordinary clocks were 4 µs fast on average, by chance. Their group defines the centres, so the precise clocks' group appeared skewed by six of its own standard
errors, and won up to twice its share, with or without an event. **Fixed:** a skew is the difference of two groups' means, and has both variances. `GroupSkewTest` failed before.

## Result

80 clocks in eight markets each of `drift-logons` and `step-logons`, from seed 3001. The ratios are relative to those with true offsets.

| | Time over 10 µs from the clock's median residual | Win ratios | Outside 0.7 to 1.3 |
|---|---|---|---|
| Before | 5.5% | 0.08 to 1.99 | 15 |
| First fix | 0.1% | 0.57 to 1.99 | 11 |
| Both | 0.1% | 0.61 to 1.52 | 3 |

On other markets (`--seed 4001 --markets 4`), both fixes raised the accuracy of `even-no-report` by 1.2 points, and lowered none of ten other cases by over 0.1.

The target is still missed. The races span 20 µs, so a steady residual of 3 µs moves a ratio by about 0.4, and healthy clocks of the same markets range from 0.65 to 1.53. A mean error of that
size has the probes of [a zone's uneven path](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path). The three remaining clocks were not traced.

## Drift across a logon

Traces of `drift-logons` (seeds 7001 to 7016) showed lasting residuals of 3 to 8 µs, always too small a correction. A new session discarded the drift between the two baselines,
as noise within its tolerance or as a repair, and the leader then corrected only a part of it. **Fixed:** on a path with the same round trip, a clock that has moved, or that slews
while its baseline forms, keeps a change of up to 25 µs, and a growing shift is no repair.

| On the tuning seeds, 80 clocks | Win ratios | Deviation |
|---|---|---|
| Before | 0.51 to 2.22 | 0.213 |
| A clock that has moved keeps the change | 0.49 to 1.97 | 0.170 |
| And a growing shift is no repair; or instead, early slew counts as movement | The same | The same |
| **All three** | 0.69 to 1.43 | 0.123 |
| `drift`, without logons | 0.69 to 1.32 | 0.113 |

| Seeds 9001 to 9024, not tuned on, 120 clocks each | Win ratios before | After | Outside 0.7 to 1.3 |
|---|---|---|---|
| `drift-logons` | 0.01 to 1.84 | 0.02 to 1.34 | 14, then 3 |
| `step-logons` | 0.04 to 1.26 | 0.03 to 1.30 | 2, then 2 |

Accuracy did not change.

## A small, distant zone

The lowest clock above is placed 14 to 22 µs late before it drifts. It is in a zone of ten clocks, 255 µs away, and its baseline of 37 µs is corrected by only 11 to 22.
The fit takes a part of such a zone's mean error for a skew of its path, which has the same probes. So the event is not the cause. On new seeds (42001 to 42024), each clock was
compared with itself in the same market without events or logons (`even`):

| 120 clocks each | Win ratios | Outside 0.7 to 1.3 | Relative to no event | The 104 in the two near zones |
|---|---|---|---|---|
| `drift` | 0.56 to 1.64 | 5 | 0.96 to 1.04 | 0.73 to 1.22 |
| `drift-logons` | 0.58 to 1.66 | 6 | 0.88 to 1.23 | 0.75 to 1.35 |
| `step` | 0.51 to 1.56 | 4 | 0.93 to 1.07 | 0.72 to 1.23 |
| `step-logons` | 0.52 to 1.64 | 4 | 0.87 to 1.07 | 0.73 to 1.25 |

Without any event, 21 of 125 racing clocks in the distant zone are outside the range (0.47 to 1.76), and none of the 1,075 others. With a reference gateway in each zone,
`drift-logons` has 0.77 to 1.44, with 3 outside.

A smaller part is the logon's. If a drift starts within about 0.3 s of one, the forming baseline takes it for wander, and the clock is up to 14 µs wrong for under 0.5 s.

**Not tried.** Carrying the usual rate between a host's clocks across a logon would show the early drift, and needs a new version of the stored record.

## Lower odds of a skew

The fit gave a distant group odds of 4 to 1 for a skew, so even a mean error of one standard error passed for one. The corrections now use odds of 0.4.

| Odds | `drift-logons`, seeds 54001 to 54040: markets outside 0.7 to 1.3 | Win ratios of all clocks | Accuracy, % | Accuracy in `zone-skew`, four seeds, % |
|---|---|---|---|---|
| 4 | 3 | 0.55 to 3.49 | 85.6 | 83.9 |
| **0.4** | 1 | 0.68 to 1.94 | 85.9 | 83.0 |
| 0.02 | | | | 79.7 |

Odds of 0.4 for the published deviations too raised the calibration error of `hidden-skew` above its limit, so those keep 4. Seven other cases lost no accuracy.

A mean error of several standard errors still passes for a skew. That is [the limit in principle](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path) of a zone's time source, and the last row shows what the opposite answer costs.

**Tests.** `WinRatioTest`. Its two former expected failures pass, and seed 54031 is a new one.
