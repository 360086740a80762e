# Bursts of a noisy clock

[Averaging in dense traffic](dense-traffic.md) has replaced the compensation and the rule for pauses that this entry chose. Sparse traffic keeps the running maximum.

## Problem

[Handing out a gateway's sorted times](handed-times.md) gave the first order of a burst the earliest of its stamps. An honest clock with 500 µs of jitter
[won most races](bugs/bursts-win-races.md) by sending ten orders at once.

## Options

Mean error in µs at 50 µs of jitter, from a NumPy model:

| Rule | First of ten orders | Steady, at 200,000 a second |
|---|---|---|
| Sorted times | -77 | Unbiased |
| Isotonic regression | -28 | Unbiased |
| The mean of a cluster | 0 | |
| **Running maximum** | 0 | +62 |

Any rule that lets later stamps lower an earlier time gives the firm a choice of that time. The cluster's mean has no bias, but a smaller variance, so the penalty for one draw would shut it out.
Under the running maximum, a racing order's distribution does not depend on what follows it, and no batch boundary matters. The leader applies it before the sort, so
the published times give the same order under either rule, and `verify` needs no version.

## The delay of a busy gateway

For Poisson arrivals at rate `λ` and jitter `J`,

    P(residual <= r) = P(J <= r) exp(-λ E[(J - r)+]).

The model publishes that, so the shape offset and the penalty compensate the delay. Three guards keep a firm from getting the compensation without the delay.

| Guard | Without it |
|---|---|
| `OrderGaps` derives `λ` from the gaps between new maxima, weighted by length, without [occasional long pauses](bugs/pauses-remove-compensation.md) | Bursts would count as steady traffic |
| `λ` may not predict more delay than the stamps show | Stamps that are less noisy than the probes would be moved early |
| `SequenceRule` adds the compensation back after a pause | See the last column |

Share of exact six-way ties at 500 µs of jitter, from `BurstRace` with 3,000 races. A fair share is 17%. *Density* is orders per deviation.

| Traffic | Pause over 1.5 deviations plus the mean interval: chosen first | Over 1 deviation plus that | No pause rule |
|---|---|---|---|
| Bursts of 1 to 100, up to 50 µs apart | 16 to 17% | 16 to 17% | 16 to 18% |
| Bursts of 100, 200 µs apart | 17% | 17% | 29% |
| Density 1, 3 and 10 | 15, 14, 8% | 14, 12, 7% | 16, 16, 9% |
| Density 3, with a pause of 1, 2, 4 and 8 deviations before each race | 34, 39, 22, 17% | 30, 34, 21, 17% | 39, 47, 46, 32% |
| Density 10, with a pause of 2 and 4 | 58, 24% | 46, 23% | 68, 64% |

At 50 µs the bursts win 24 to 25%, and steady traffic 20 to 23%. Without any compensation no pattern could gain, but by the formula a density of 1 would cost about two thirds of the share, and 3 nearly all of it.

## Cost

| `bilbrook simulate`; before, after | Race accuracy, % | Gain |
|---|---|---|
| `peak.toml` | 84.1, 83.3 | 1.02, 0.99 |
| `degrade.toml` | 86.6, 86.5 | 1.00, 1.00 |
| `cycles.toml` | 69.3, 67.3 | 2.39, 1.26 |

- Sorting averaged out the jitter of busy gateways, which the running maximum does far less. `cycles.toml` also had 14 models instead of 2, and 2 pairs of 45 million orders beyond their reported bounds instead of none.
- On a saturated host, `MergeBenchmark` at 2 million orders a second took 149 to 164 ns an order, against 150 to 155 ns before, in four alternating runs. Queueing an order takes about 2.5 ns more.
- An ingress spends 7 ns an order on the gaps, and 20 µs on each summary of a busy, noisy gateway, on that host.
- Every batch waits for the largest compensation, up to 250 µs. At first that also limited the compensation: the 8% above.
- The later orders of a burst are later than their published distribution. One distribution for each gateway cannot describe both them and the first.
- [A short pause before a race](bugs/pause-before-race.md) still gains.

## Dense traffic and the threshold for a pause

Share of six-way ties in %, at 500 µs of jitter, from `BurstRace` with seed 1. Each cell has steady traffic, and then the best pause of 0.5 to 8 deviations before each race.

| Each row adds to the previous one | Density 1 | 3 | 10 | 20 | 50 |
|---|---|---|---|---|---|
| Before | | 14, 42 | 8, 58 | 1, 59 | 0, 56 |
| [No limit on the compensation](bugs/dense-traffic-loses-races.md) | | 14, 42 | 12, 59 | 10, 69 | 5, 77 |
| An exponential tail in `OrderGaps` | 15, 26 | 14, 42 | 14, 60 | 14, 71 | 16, 79 |
| **A pause is 1 deviation plus 2 intervals** | 15, 28 | 14, 41 | 12, 50 | 11, 56 | 11, 62 |
| Instead, 1 deviation plus 3 intervals | 16, 30 | 15, 44 | 13, 54 | 12, 58 | 12, 63 |
| Instead, 0.6 deviations plus 3 intervals | 16, 30 | 13, 40 | 9, 44 | 8, 46 | 7, 50 |

With seed 77, which was not tuned on, the bold row has 11 to 15% and 26 to 61%.

`OrderGaps` has its own threshold, above which a gap does not lower the rate. At density 20, with six patterns of 1 to 4 ms without orders in every 3 to 31 ms:

| Deviations, and mean intervals | Share, % | |
|---|---|---|
| 6 and 6, as before | 8 to 19 | |
| 1 and 6 | 17 to 24 | Too much |
| 2 and 6 | 13 to 20 | At density 2.5, only 39% of the first orders after a pause preceded their published median, which failed `BurstRaceTest` |
| **2 and 14** | 13 to 19 | The same threshold as before at that density, where the figure is 40 to 42% |

## Where the accuracy went

Gain in `bilbrook simulate`, with 8 s of each scenario, and one change at a time from the first version of the rule:

| | `peak.toml`, seeds 2 and 3 | `cycles.toml`, seeds 4 and 5 |
|---|---|---|
| The running maximum | 0.994, 0.999 | 1.25, 1.52 |
| Sorted times without a shape offset, as a model of 0.4.0's rule | 1.019, 1.011 | 2.29, 2.88 |
| No pause rule | 0.994, 0.999 | 1.40, 1.83 |
| The full order rate, without `OrderGaps` | 0.994, 0.999 | 1.23, 1.52 |
| No penalty for jitter | 0.994, 0.999 | 1.15, 1.48 |
| A new model every 0.5 s; seeds 2 and 4 | 0.994 | 1.26 |
| The fixes for dense traffic and the threshold, without that of `OrderGaps` | | 1.31, 1.54 |

We expected stale or missing compensation. But in `peak.toml` the mean error of each of the 24 busiest gateways is under 1 µs, and its deviation is about that of its jitter. The order is as good as one by true offsets, whose gain is 1.
The loss is the averaging of jitter that sorting gave beyond that. A seventh to a quarter of the loss in `cycles.toml` is the pause rule's, because steady traffic also has long gaps.

That averaging uses an order's later stamps, which its firm chooses after seeing the event. If the rule is unbiased over natural traffic and depends on what follows, some continuation is early, and a firm can always send it.
So it was not restored, also not for narrow jitter, where a burst would gain up to 2.5 deviations. Shrinking a stamp toward the earlier ones needs no later stamp. It was not built, because it would enlarge the gain from a pause.
