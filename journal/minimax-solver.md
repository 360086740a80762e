# From probabilities to a total order

## Problem

"Likelier first" has cycles. In `cycles.toml` (1.5M orders/s, six jitter shapes of 5 to 40 µs) they
chain into groups of about 100 orders, and a cut at probability 0.75 leaves a whole 50 ms window
in one group. We need a total order, a bound on what it overrides, and no per-order search.

## Rules

`bilbrook simulate` on `cycles.toml` with `duration_s = 10`, one seed, learned models. Race accuracy
has a sampling error of about 0.002. The rows from "means" on were built by editing
`OffsetSolver.solve` and `BatchOrderer.orderKeys`; all of them hand out times.

| Rule | Race accuracy | Pairs under 50 µs | Win ratios | Highest probability overridden |
|---|---|---|---|---|
| Intervals as ties; 0.75 cut | 0.000 | 0.0000 | | |
| Raw stamps | 0.649 | 0.7571 | 0.21-2.25 | |
| Sampled times | 0.651 | 0.7569 | 0.71-1.33 | |
| Cycles as ties | 0.657 | 0.7810 | | |
| True offsets subtracted, times not handed out | 0.667 | 0.7822 | 0.71-1.62 | |
| Means, no pass | 0.695 | 0.8097 | 0.75-1.52 | 0.667 |
| Medians, no pass | 0.704 | 0.8157 | 0.80-1.40 | 0.626 |
| Medians, pass | 0.702 | 0.8155 | 0.80-1.31 | 0.626 |
| Least squares over pair medians, pass | 0.701 | 0.8150 | 0.80-1.27 | 0.572 |
| Minimax from medians, pass | 0.701 | 0.8150 | 0.79-1.27 | 0.556 |
| Minimax from least squares, no pass | 0.701 | 0.8148 | 0.82-1.28 | 0.556 |
| **Minimax from least squares, pass** | 0.702 | 0.8151 | 0.81-1.28 | **0.556** |

- Nearly all the accuracy beyond the true offsets comes from handing out times (`handed-times.md`).
- We expected minimax offsets and the pass to raise accuracy. They do not: every row from "medians"
  on is within the noise. They buy the guarantees (0.556 against 0.626, neighbours in their likelier
  order, overrides only on cycles) and a narrower range of win ratios.
- We also expected the least-squares start to raise accuracy over a start from the medians, and it
  does not. It stays because by itself it is close to optimal (0.572), so the constraints move few
  gateways.
- Arrival order scored 0.830 here, because this scenario gives every gateway the same 42 µs path
  with 8 µs of noise, which is less than the clocks'. With unequal paths (`peak.toml`) it scored
  0.567 against our 0.841, with win ratios from 0.00 to 2.75.

## Exact probabilities

Both distributions are piecewise uniform, so the distribution function of their difference is one
merge of the two knot lists, at most 64 steps, and exact. A grid with an FFT would need a step size
that suits both a 1 µs and a 1 ms clock. The same merge yields the density, so Newton's method
finds a median in about 0.9 µs.

## The solver

One core, on a machine that was busy with other work; six mixed shapes, two widths each.

| Version | 600 gateways | 2,000 gateways | Exact quantiles, 600 gateways |
|---|---|---|---|
| Raise the level past each cycle, look for cycles after each round, restart | 0.67-1.17 s | 5.2-5.8 s | 486,000-839,000 |
| Look after each node, never restart, test one probability before solving a quantile | 0.07-0.10 s | 0.65-0.71 s | 21,000-28,000 |
| Table of pair medians, in addition, when every shape is new | 0.13-0.20 s | 1.5-1.8 s | |

The first version spent whole rounds at levels far below the optimum, where most constraints are
violated. Levels only rise, so a satisfied constraint stays satisfied and a restart is needless.

Bisection on the level was not built: an infeasible level proves nothing about the next one, while
a cycle's own level is a lower bound that is also the proof of optimality.

A quantile is needed only where a lower bound on it is violated. The bound uses the fact that the
density of a difference is at most either peak density and at most the product of the L2 norms.

The constraints are floored to whole nanoseconds, so the threshold is exact for the published
integers. `OffsetSolverTest` compares it with the strongest cycle found by enumeration.

## When to publish

Every model is about 87 KB for each participant. Publishing every refit gave 21 models in 10 s and
a calibration error of 0.012; the hysteresis in `ModelBuilder` gave 2 models and 0.006, at the same
accuracy. Over the 30 s of `peak.toml` one model was enough.

## Movement bounds

The pass may exchange two keys that differ by less than their pair's margin. Adding half of the
largest margin to both gateways would let one very wide clock loosen every precise clock's declared
bound, so the margin is divided in proportion to the two standard deviations.

## On the running cluster

`cycles.toml` for 15 s, with all nodes and the load on one busy 32-core machine: accuracy 0.702
against 0.650 for raw stamps and 0.667 for the reference (gain 3.0), threshold 0.559, calibration
error 0.005, 8 models, and no probability violation. The simulation had predicted 0.703 and 0.558.

That run had 2 reported-bound inversions among 22.6 million orders. In its sample, 6 of 290,000
orders were up to 8% further from true time than their reported bound. Each came from a clock whose
offset opposes its skewed jitter, such as an offset of +14 µs with jitter down to -38 µs under a
bound of 35 µs. Removing the offset exposes the whole tail, so subtracting the true offset would do
the same. Only `strict_reported_bounds` excludes this, and the declared bounds cover it.

## Rounding beyond the threshold

The acceptance check found a threshold of 0.539917 that equal keys overrode by 5e-9. The solver holds quantiles as
floats and rounds them with a tolerance of 0.001 ns, which is up to 1e-6 of probability for the narrowest shapes.
Rounding the threshold up to parts per million usually hid that. It is now published 2 parts per million higher.
