# Bursts of a noisy clock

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

| Traffic | Pause over 1.5 deviations plus the mean interval: **chosen** | Over 1 deviation plus that | No pause rule |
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
- Every batch waits for the largest compensation, which is at most 250 µs. A gateway that would need more [stays late](bugs/dense-traffic-loses-races.md): the 8% above.
- The later orders of a burst are later than their published distribution. One distribution for each gateway cannot describe both them and the first.
- [A short pause before a race](bugs/pause-before-race.md) still gains.
