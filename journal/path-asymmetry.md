# Telling path asymmetry from clock error

## Problem

The earlier prior, described below, had a spike at zero asymmetry. In `sweep`, 54 of 92 kinds of market were ordered
more than a point worse than by raw stamps, the worst by 29 points.

## Choice

Gateways at one distance form a group, whose round trips' variance is that of its asymmetries. The leader fits each
worker's centre, each group's skew and the shares of four classes of clock, and sends every gateway's estimate, so no
posterior is computed on a worker. The correction is the posterior median, because a mean adds error to accurate clocks
in a mixed market. Groups are runs of sorted round trips that are isolated by more than chance explains. We did not
build a Gaussian mixture: it can split one wide distribution into narrow parts, which overcorrects.

| `simulate`, the file's seed; race accuracy in % | Raw stamps | Before | After, at 638fb76 less its last tuning |
|---|---|---|---|
| `peak.toml`; afterwards at 400,000 orders a second | 57.3 | 83.6 | 83.5 |
| The same without bounds | 57.3 | 83.4 | 83.1 |
| `asymmetric.toml` | 65.4 | 84.3 | 80.8 |
| `no-bound-uneven.toml` | 56.1 | 53.9 | 56.3 |
| `loose-bound-uneven.toml` | 77.7 | 54.1 | 77.5 |
| `ptp-uneven-40.toml` | 77.7 | 65.2 | 78.5 |
| `slow-downlink-firm.toml` | 78.5 | 81.3 | 83.2 |

## Wide tails

Calibrated probabilities are overconfident for races. In `no-bound-uneven.toml` the calibration error was 0.017, yet 37%
of the race pairs published at 0.9 to 0.999 were wrong: racing orders are close in true time, so a large gap is error.
The outer four knots on each side now move outward with the unresolved offset. That trades one figure for the other.

| 82 kinds with at most 30 gateways | Kinds that miss a limit | Median calibration error |
|---|---|---|
| Extensions of 9, 7, 4 and 1.5 deviations | 15; 11 apart from outliers' confident pairs | 0.148 |
| The same, with the first two fixes below and a wider published error of small means | 4, on the same terms | 0.161 |

With 9, 7, 5 and 2.5, `sweep --kinds 60 --seed 2` had 2 misses, and exempted markets with outliers.

The tails now scale with the deviation that the clock would have as an outlier, not as a typical clock.

| The 44 kinds of that sweep with at most 100 gateways, none exempt | Misses |
|---|---|
| Extensions of 7, 6, 5 and 3.5 outlier deviations | 2: 46% and 41% wrong |
| A centre's error is at least its clocks' plain standard error. Several clocks near -35 µs had looked like accurate ones | 1: 23% |

That last miss was a group of about seven clocks whose skew was 40 µs wrong, so the extensions are now 8, 7, 6 and 5. On uneven paths the limit
therefore holds because almost no race pair is published above 0.9. The calibration target cannot hold with it: an eighth of the
mass lies in each far tail.

That kind still had 16% wrong. A skew's error now includes its clocks' scatter in both fits, which costs that kind one point
of accuracy. Seeds 2, 3 and 4 then had no miss in 180 kinds; 3 and 4 were not tuned on.

## Failures

- A significance test for a group's skew missed small groups, and lost 6.5 points in a market of ten. The skew now has
  a prior as wide as the group's distance from the reference group.
- Following wander beside an unresolved offset lost up to 1.1 points in markets of four, by chance alone. It is now scaled down.
- One firm with a tiny reported bound moved another's correction by 8 µs. A gateway's weight is now capped.
- Between real processes, the few gateways just outside the tight groups formed one group with a deviation of 15 to 26 µs,
  and were hardly corrected. They now join the nearest group, with their own distance as their deviation.
- Not fixed: on an overloaded host, two groups 33 µs apart merged into one with a deviation of 21 µs, and the gain was 0.04.

# The design of e8c3041

## Problem

A probe measures the clock's offset plus half the difference of the two delays. Only the reported
bound and the other gateways say which is which.

## Choice

The asymmetry's prior is a mixture of a spike at zero and three logistic distributions, scaled by the
half round trip. The leader fits the weights by expectation-maximization. The correction is the
posterior median. Logistic components have a closed-form distribution function, so no grid is needed.

The first prior had six scales from 0.2% of the half round trip. Data cannot tell the narrow ones
apart, because they are all far inside the reported bounds. Their weights stayed at the initial
values and added 2 to 5 µs to every published deviation. They were merged into the spike. The price
is that small real asymmetries are missing from published probabilities.

## The prior for the true offset

Static markets of 600 gateways, ten seeds each. "Uneven" is drawn like `asymmetric.toml`. "Tight" has
symmetric paths and bounds with no margin. "At risk" counts the pairs of gateways per market whose
reported bounds could be inverted within 3σ of jitter. Raw stamps score 65.6% and 61.1%.

| True offset within its limit | Uneven: accuracy | At risk | Tight: accuracy |
|---|---|---|---|
| Uniform | 80.3% | 2.8 | 86.4% |
| 80% within 0.6 of the limit | 81.4% | 0 | 80.7% |
| 95% within 0.6 of the limit | 80.9% | 0 | 75.8% |
| That share learned | 80.8% | 0 | 86.4% |
| **That share learned, at most 70%** | **81.6%** | **0** | **86.4%** |

A fixed share was a wrong guess: in a tight market the fit explained large offsets as asymmetry. The
choice still has a cost. Where a third of the paths are very uneven, a clock 25 µs out with a 45 µs
bound on a symmetric path is corrected by only 15 to 21 µs.

## A ramp that was taken for asymmetry

On a starved 8-core host, a ramp of 62 µs/s began while the envelopes were still noisy. About 70 µs
went into the baseline and stayed, and that gateway won 4.9 times its share of races. Once a report
is refuted, the posterior now allows a 3% chance that it was false at the baseline too. In a market
of symmetric paths that discards the split; where uneven paths are common it keeps it.
