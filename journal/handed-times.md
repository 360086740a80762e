# Keeping a gateway's sequence

[The running maximum](bursts.md) has replaced the rule that this entry chose.

## Problem

With jitter, a gateway's stamps are not in the sequence in which it submitted its orders, but the
order must keep that sequence. The method also changes the error distribution that we publish.

## Options

Standard deviation (and mean) of published minus true time in µs, for Poisson arrivals with 25 µs
of Gaussian jitter; one million orders in a NumPy model.

| Orders/s | Running maximum | Isotonic regression | **Sorted times handed out** | Linear smoother |
|---|---|---|---|---|
| 2,000 | 24.8 (+0.7) | 24.5 | 24.5 | 24.9 |
| 10,000 | 23.9 (+2.9) | 22.9 | 22.9 | 23.7 |
| 50,000 | 20.9 (+10.8) | 17.9 | 17.0 | 15.2 |
| 200,000 | 16.7 (+23.7) | 12.0 | 9.7 | 7.9 |
| 1,000,000 | 13.0 (+40.2) | 7.0 | 4.4 | 3.5 |

- The running maximum makes busy gateways late.
- We expected isotonic regression, the least-squares monotone fit, to beat sorting. It is worse at
  high rates, because it gives whole blocks of orders one time.
- The two-sided steady-state Kalman smoother is up to 20% narrower from 50,000 orders a second on,
  which in our scenarios is the five busiest gateways. It was not built: it must wait for later
  orders, it is not monotone by itself, and its result can lie outside the gateway's error bound
  when arrivals are not Poisson. Sorting needs no wait and keeps the bound.

## The published distribution

An order's handed time is at most `r` after its true time when at least as many stamps as its rank
are that early. Let `A` count the later orders stamped before that instant, and `B` the earlier
orders stamped after it. For Poisson arrivals at rate `λ` and jitter `J` they are independent Poisson
variables with means `λ E[(r - J)+]` and `λ E[(J - r)+]`, so

    P(residual <= r) = P(A - B >= 1) + P(J <= r) P(A = B).

This needs no simulation and no per-order statistics; `ResidualQuantilesTest` checks it against a
simulation. It also captures that a busy gateway's residual centres on the jitter's mean, and a
quiet gateway's on its median.

On `cycles.toml` (`bilbrook simulate`, 10 s), publishing the plain jitter instead gave a calibration
error of 0.042 and win ratios of 0.72 to 1.35, against 0.006 and 0.81 to 1.28.

A basket shares one reading, so the rate counts distinct stamps. Baskets of varying size make the
true residual a little wider than the formula says.

## A step exposed a gap

With an undeclared step of -500 µs, the checker found 14 pairs that broke the declared bounds. The
orders stamped just before the step were honest, but were handed the times of those just after it,
and the bound widened only after several readings had refuted the report. A frame whose own reading
is an outlier now covers that deviation at once.
