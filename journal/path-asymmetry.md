# Telling path asymmetry from clock error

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
