# Dense traffic of a noisy clock

## Problem

[The running maximum](bursts.md) delays a busy gateway's orders, and the model moved them all earlier to compensate. A gateway that avoided the delay kept the compensation:
by [a pause](bugs/pause-before-race.md), or because [its jitter had ended](bugs/dense-traffic-loses-races.md). The running maximum also averages less noise than 0.4.0's sorted times,
which cost 0.03 of the gain in `peak.toml`.

The target is 8 to 30% of six-way ties for any traffic. *Density* is orders per deviation of the jitter.

## Options

**A rule that uses only earlier stamps** cannot detect a pause of two deviations at a high density, because one stamp is its only evidence. It was not tuned again.

**Later stamps** cannot precede the racing order, so they limit its time from above whatever the firm sends. They cost no wait, because the gateway's watermark already trails by 4.2 deviations.
We expected a penalty that shrinks with the number `k` of averaged stamps to be enough. It is not. Share in %, from a standalone simulation of isotonic regression with 3,000 races for each cell:

| Penalty, in deviations | Steady, density 1 | 3 | 10 | 50 | A pause of 1.5 deviations at density 50 | An idle gateway's burst of 100 |
|---|---|---|---|---|---|---|
| 0.97 | 9 | 4 | 1 | 0 | 15 | 20 |
| 0.97 k^-0.3 | 14 | 9 | 7 | 4 | 29 | 34 |
| 0.97 k^-0.4 | 15 | 12 | 11 | 8 | 33 | 47 |
| 0.97 k^-0.5 | 15 | 16 | 14 | 13 | 40 | 60 |

Two exact minimax forms of the same bounds differed from these by at most 5 points. A precise time and a penalty for one reading win no tie, and a smaller penalty rewards a pause.

**Chosen: isotonic regression, a constant penalty, and rounding.** The penalty is that of an isolated order, so nothing is compensated in advance. Rounding to a step of up to four deviations
gives a steady gateway's time the error of about one reading again, which no traffic can influence. It applies only from 30 µs, below which penalties are small.

## The limit on lowering

Without a limit, the first order of a burst is early beside steady traffic. From `BurstRace` at 500 µs and density 1.5; the steady column is at 200 µs:

| Later stamps lower a time by at most | Steady, % | First of 100, % | Those before their published median, % |
|---|---|---|---|
| 5 deviations from density 1 | | 20 | 64 |
| **0.6 deviations per unit of density above 0.3** | 10 | 12 | 53 |
| 0.4 | 9 | 10 | 50 |
| 0.25 | 8 | 8 | 49 |

The first row failed `BurstRaceTest`. Jitter under 8 µs is averaged from density 0.02, with a limit of two deviations, because nearly all of the lost gain was there and a burst gains about 2 µs.
A fixed limit of 2.5 µs recovered only 0.013 of the 0.023 that four seeds of `peak.toml` had lost.

The published distribution has no closed form. The deviation of isotonic times is `(1 + 1.5 density)^(-1/3)` of the jitter's, which fits [the earlier simulation](handed-times.md#options) within 0.02.
`ResidualQuantilesTest` compares the knots with the rule for random shapes.

## Result

Share in %, from `BurstRace` with seeds that were not tuned on, at 50, 70, 200 and 500 µs:

| Density | Steady | A burst of 10 or 100 follows | A pause of 1 to 6 deviations precedes | Both |
|---|---|---|---|---|
| 0.5 and 1 | 9 to 11 | 11 to 15 | 14 to 19 | 15 to 20 |
| 3 | 9 to 12 | 14 to 16 | 17 to 20 | 20 to 25 |
| 8 to 50 | 10 to 12 | 12 to 18 | 17 to 25 | 22 to 27 |
| Before, at 500 µs | 11 to 15 | 17 | Up to 62 | |

Gain in `bilbrook simulate` on `peak.toml`, with 4 s and 8,000 races a second. The limit for narrow jitter was chosen on these seeds.

| Seed | 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| 0.4.0 | 1.020 | 1.024 | 1.026 | 1.017 |
| The running maximum | 0.988 | 1.000 | 1.004 | 1.002 |
| **Averaging** | 1.011 | 1.017 | 1.020 | 1.015 |

## Cost

- A wide, dense clock's times have a deviation of about 1.3 times its jitter, where the running maximum left about 0.6. Its penalty is up to 1.5 deviations.
- The share still depends on the traffic, by a factor of up to 2.5. Only a much coarser step would make it one in six for all.
- Under 30 µs nothing is rounded. Against clocks with 3 µs, a dense clock with 15 or 30 µs wins less as its density grows: 11 to 14% at density 3, and 7 to 12% at 6. A pause and a burst together give it 35 to 42%, where an idle gateway has 34 to 36%.
- In `bin/leader-benchmark 600 2e6 0` on a saturated host, reading took 53 to 58 ns an order, against 36 to 46 ns before, of 141 to 193 ns in all (three pairs of simultaneous runs).
