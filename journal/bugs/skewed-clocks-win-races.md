# Skewed clocks win too many large races

**Open.** Found by an independent model tester, with `bilbrook simulate`.

**Symptom.** In eight-way races of 300 honest clocks with four shapes of jitter, at three distances on even paths, firms won 0.12 to 4.1 times their share. With true offsets it was 0.31 to 2.4.

**Causes.** Each gateway's residual showed that the penalty is not one of them. The winners were placed 17 to 27 µs early.

1. One group's clocks were 15 µs slow on average, and 35 µs further away. The fit took all of that for a skew of its path, since it allowed a large group no shared error. **Reduced:** a near group's
   shared error has a deviation of 0.7 times its clocks' median distance from their mean. The probes cannot decide this case, so that is a choice of prior.
2. A slow clock with a long late tail is not fully corrected, because its tail would then leave its reported bound. **Open.**

Four seeds, 6 s each, on which the factor was also chosen:

| | Accuracy, % | Largest win ratio over that of true offsets | The same at one distance | Pairs inverted beyond reported bounds |
|---|---|---|---|---|
| Before | 62.7 to 66.5 | 1.14 to 1.92 | | 0 |
| **A shared error of 0.7** | 64.2 to 68.1 | 1.11 to 2.28 | 1.07 to 1.30 | 0 |
| A shared error of 1.2 | 64.1 to 67.8 | 1.13 to 2.19 | | 0 |
| 0.7, and every offset corrected in full | 65.4 to 69.9 | 0.68 to 0.82, and 1.62 in one seed | 0.69 to 0.83 | 0 to 22 in 2.4 million orders |

On four other seeds the largest win ratio is 1.43 to 1.81 times that of true offsets, and 1.25 to 1.83 at one distance. The gain is 0.91 to 1.12.

The last row was not kept: the benchmark fails a run that inverts pairs beyond true reported bounds. A penalty moves the tail just as a correction does.

**Failed attempt.** Removing the jitter's share from the reports, to [find a group's bias](../zone-bias.md), changed nothing. Under a one-sided tail, reports grow toward the tail's side whatever the bias is.

**Cost.** In 40 random kinds of market, the shared error cost at most 0.4 points of accuracy, and in `zone-skew` 0.6.

**Test.** `SkewedRaceTest`, of which one case is an expected failure.
