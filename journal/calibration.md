# Which calibration error is avoidable

## Problem

Random markets had a median calibration error of 0.10 and a worst of 0.35, against targets of 0.04 and 0.08.

## Attribution

The summaries and true errors of about 1,300 simulated markets (`sweep --kinds 60`, seeds 7 and 8) were refitted offline, and scored analytically.

| Part | Measurement | Result |
|---|---|---|
| Few gateways | Errors drawn from the published distributions themselves (seed 7) | Median 0.063, and 0.09 to 0.16 with four gateways. 20 of 60 kinds exceed 0.08, so no estimator meets the targets market by market. `sweep` now also pools a kind's markets |
| Equal probes | `IdealEstimator`, which knows the paths' distribution and the simulator's four kinds of clock | Pooled, at a span of 1,000 µs: 0.23 too cautious for accurate clocks, and 0.10 to 0.12 too confident for wide ones. At 100 µs: at most 0.10 |
| The model | The rest | See [the bug](bugs/probabilities-on-uneven-paths.md) |

## Options

Offline, on the 119 tuning kinds:

| Option | Mean error of a market | Mean pooled error | Kinds over 0.08, pooled | Of those, overconfident |
|---|---|---|---|---|
| Before | 0.121 | 0.108 | 54 | 17 |
| The error of a fitted centre or skew is not shrunk by the prior again | 0.119 | 0.105 | 43 | 8 |
| And the normal matches the 20% quantile instead of the 16% one | 0.119 | 0.103 | 41 | 7 |
| And a prior of one firm instead of three, and less asymmetry from a path's distance | 0.114 | 0.097 | 39 | 7 |
| And converged class shares | 0.111 | 0.093 | 38 | 7 |
| Instead of the last two, averaging over 768 hypotheses about the clocks | 0.113 | 0.097 | 42 | 10 |

**Chosen:** the first two changes and converged shares, with a prior of two firms. With one, noise in the paths' variance decides the shares:
`uneven-200-no-report` rose from 0.053 to 0.082, although `vms-ptp-no-report` fell from 0.154 to 0.073. The smaller asymmetry made both worse.

## Result

Seeds that were not used for tuning, before and after. The second figure includes a correction of the test for a group's skew.

| | Median error | Worst | Kinds over 0.08 | The same, pooled | Of those, overconfident |
|---|---|---|---|---|---|
| `sweep --kinds 30`, seeds 51 and 52 | 0.073, 0.071 | 0.345, 0.344 | 26, 24 | 21, 15 | 7, 2 |
| `sweep --case '*' --seed 5001 --markets 3` | 0.044, 0.047 | 0.239, 0.189 | 3, 3 | 2, 2 | 1, 1 |

## What failed

- **Moving the offset by a whole deviation** under the 20% quantile inflated a centre's variance by 1.4, and the named cases' median from 0.053 to 0.060.
- **Averaging over hypotheses** (two classes of clock, constant or proportional to the reports, and an uncertain path variance) was expected to remove most of the error.
  Its priors moved error between accurate and wide clocks, and it needed 150 more lines.
- **Publishing the posterior's shape** instead of a normal lowered that prototype's mean pooled error from 0.104 to 0.101, and its overconfident kinds from 13 to 8 of 60. It needs a new summary format.
- **Publishing part of a zone's skew as possible bias** left `zone-bias-no-report` at 0.15 to 0.19, and raised markets with a true skew from 0.05 to 0.26.
- **Adding a skew's whole variance outside the prior** gave three accurate clocks a deviation of 30 µs. Only the part that the fitted classes explain is added so.
- Even markets are 0.05 too cautious, because the fit allows 1 µs of asymmetry, 1.5 µs between workers and a skew of the remote zone. The simulator has none of these, but real hosts can, so they stay.
- **Hidden skews under tight reports stay overconfident.** Three changes were tried offline on the tuning kinds, and none was kept:
  - With 100 gateways and a skew of 15 µs, the fitted share of skewed paths collapses, because one firm's vote is subtracted. Without that, and with half of the skewed component's variance added,
    the pooled error fell from 0.120 to 0.086. The mean of all kinds stayed at 0.097, and one false report could again change the others' corrections.
  - With 600 gateways and a skew of 500 µs, reports of over about 100 µs count as uninformative. Trusting them up to 500 µs, with a class for such skews, lowered 0.154 to 0.036, but raised the mean of all kinds to 0.108.
  - Fitting the share of wide reports that are as large as their errors (commit afa6fc7d) lowered that 0.154 to 0.011, and the mean to 0.096. On held-out kinds
    (`sweep --kinds 50 --markets 2 --seed 5151`), 25 instead of 26 missed a limit. But it miscorrected a good clock on an uneven path in `MarketFitTest`.

## Averaging over usual markets

For clocks without a tight report, `MarketHypotheses` averages over five populations of clocks and the fitted one, two models of the paths, and the error of the paths' variance.
In the second model a group has a common floor, so its shortest round trips are its most even paths. Each step was measured offline, on tuning markets:

| Step | Effect |
|---|---|
| The populations and the floor | Mean pooled error with 30 gateways at a span of 100 µs and 100 at 200: from 0.130 to 0.061. The worst overconfidence of all kinds rose from 0.15 to 0.21 |
| Accurate populations count only as far as the baselines carry evidence | That overconfidence returned to 0.15 |
| An uncorrected error counts once more in the deviation | Markets of 4 and 10 gateways were up to 0.11 too confident, and then 0.08. They are now more often too cautious |
| Wide reports among tight ones can mean wide errors, which are then corrected | With 100 gateways at a span of 100 µs, the residual fell from 52 to 14 µs, and the overconfidence from 0.085 to 0.047 |

A ceiling on the delays as well as a floor matches the simulator's uniform paths, but raised the worst overconfidence to 0.29. In a numerical model, publishing the posterior's shape gained nothing.

The criterion was fixed before its seeds were run. For it, `IdealEstimator` now scores the service's own markets, and estimates the paths' variance. That explained little of the gap, contrary to a guess.

| Criterion | Before | After |
|---|---|---|
| Excess over the ideal estimator at most 0.04: 100 gateways at a span of 40 µs; 100 at 200; 30 at 100 | 0.007; 0.074; 0.054 | -0.006; -0.025; 0.030 |
| The worst kind of clock among those, against the ideal | 0.243 against 0.064 | 0.206 against 0.064 |
| Not in the criterion: the excess with 10 and with 4 gateways at 100 µs | 0.082; 0.111 | 0.073; 0.128 |
| No kind outside the limits is over 0.08 too confident | Missed | **Missed:** 0.145 with 600 gateways, outliers, tight reports and a span of 1,000 µs |

The last row took three draws of 40 kinds. The first two each had one miss, after which the last step was added in two parts. The third had none, but the first draw's kind was run beside it, and still misses.
On that draw, the mean pooled error stayed at 0.106, the mean overconfidence fell from 0.019 to 0.012, and race accuracy was unchanged. Nine kinds became more cautious by 0.03 to 0.06.

## Separating the limit from the rest

An independent model tester fixed a new criterion, and ran it on seeds of its own. It limits overconfidence to 0.08 in 41 kinds (0.15 with loose reports on very uneven paths),
the error in both directions to 0.08 where probes reveal the clocks, and the excess over `IdealEstimator` to 0.04 in eight cells of 4 to 100 gateways.

**The reference was unfair to small markets.** It corrects by its posterior's median, which orders accurate clocks 6.5 points worse than raw stamps with ten gateways. That makes
its wide probabilities true by making the order worse, and the service may lose only one point. Its corrections now presume accurate clocks, with odds at which it still loses
over a point, and its probabilities are symmetric, so that the order follows them.

The first draw missed four times. Each change was then measured offline, on tuning markets:

| Change | Effect by itself |
|---|---|
| **Two workers' centres differ only by five standard errors of the clocks' scatter.** A centre that had settled on one clock looked exact, so the centres split by 30 to 70 µs on perfectly even paths | With 30 wide clocks and no reports, the residual fell from 11 to 7 µs at three standard errors, and further at five |
| Reports of 90 to 110 µs no longer count as tight. A loose report had made a distribution wider than no report | Mean pooled error of the criterion's tuning cells from 0.101 to 0.092 |
| An uncorrected error counts 1.3 + 3 / n times for n gateways, instead of 2.4 times | Measured only with the next row |
| Odds and variances from a coordinate search over 167 kinds, with a penalty on overconfidence above 0.06 | With the previous row, that mean fell to about 0.08 |
| An outlier's deviation approaches its report where most wide reports have wide errors | Overconfidence from 0.080 to 0.070 with 600 gateways at a span of 1,000 µs |

Together they raised the gain over raw stamps from 0.84 to 0.91 with ten wide clocks on even paths, and from 0.92 to 0.97 with 30. The odds are fitted to the simulator's four kinds of clock.

Wrong guesses:

- Giving accurate populations half of their odds without evidence helped the three markets on which it was tried. Over 229 kinds it raised those with an overconfidence above 0.08 from 4 to 12.
- The 0.145 of 600 gateways looked like sampling noise offline. Over 16 markets it was still 0.12. A clock whose error is always near its report has a known magnitude and an unknown sign.
- Scaling every variance by 0.85 lowered the mean error, and made tight reports overconfident.

### The draws

Each changed commit got new seeds, with the same thresholds, so a late pass is weaker evidence than a first one.

| Draw | Result | Next change |
|---|---|---|
| 1 | Four misses | The table above. The tester accepted two of them as a limit, with twin markets |
| 2 | Excess 0.046 with four gateways | Accurate populations keep some odds without evidence |
| 3 | Passed, but `uneven-200-no-report` in the existing tests was 0.13 too confident | The search had cut the odds of mixed clocks; they were raised |
| 4 | Excess 0.059 with 30 gateways at 200 µs | All odds were searched together, with the existing tests' markets as constraints |
| 5 | Every calibration clause holds (excess -0.014 to 0.027). **The accuracy clause is missed** in one of 41 kinds | |

The reference is one feasible estimator and no lower bound. It was weakened three times: it lost the paths' span, its probabilities became symmetric, and its corrections obey
the limit on accuracy. Under a hidden skew of 500 µs, one kind became worse: 0.35 too cautious in draw 3, from 0.27.

The kind that draw 5 missed has four gateways, accurate clocks, no reports and a hidden skew of 500 µs. It is 1.5 points below raw stamps, from 0.65 before, and its twin gains nothing.
The tester let the bug close because that kind is within an accepted limit, in which other kinds lost 1.6 to 3.9 points before too. That was a judgement after the result, and no pass.
So "never a point below raw stamps" does not hold under hidden skews. A further change of the priors needs a new draw.
