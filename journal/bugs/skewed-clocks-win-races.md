# Skewed clocks win too many large races

**Open** for a tail that far exceeds its report, which is [a trade-off](../../docs/concepts/fairness.md#a-slow-clock-or-its-late-tail). A model reviewer rejected it as a limit in principle, since only strict mode promises the order of the reports. Found by an independent model tester, with `bilbrook simulate`.

**Symptom.** In eight-way races of 300 honest clocks with four shapes of jitter, at three distances on even paths, firms won 0.12 to 4.1 times their share. With true offsets it was 0.31 to 2.4.

**Causes.** Each gateway's residual showed that the penalty is not one of them. The winners were placed 17 to 27 µs early.

1. One group's clocks were 15 µs slow on average, and 35 µs further away. The fit took all of that for a skew of its path, since it allowed a large group no shared error. **Reduced:** a near group's
   shared error has a deviation of 0.7 times its clocks' median distance from their mean. The probes cannot decide this case, so that is a choice of prior.
2. A slow clock with a long late tail is not fully corrected, because its tail would then leave its reported bound. **Reduced:** see [the second fix](#second-fix).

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

## Second fix

A trace of each racing clock showed that the limit already used all of a clock's own report when its estimate was right. Three changes remained:

1. A near group's negative skew counts only beyond two deviations of its shared error. A group that may be slow is thus corrected, and gets no lead.
2. That shared error no longer counts as each member's own path noise, which had shrunk the corrections within the group.
3. `TailShift` moves all reports later by one amount, which keeps every pair's condition. The slow clock gets the margin that all others have on their early side.

Largest win ratio over that of true offsets, on the eight tuning seeds, 2 s each:

| | Mean | Worst | Gain |
|---|---|---|---|
| Before | 1.41 | 2.25 | 1.14 |
| A shared error of 3 for slow groups, and 5 µs beyond each report: failed, because it shrank corrections | 1.62 | 2.27 | 0.82 |
| Change 1 | 1.33 | 1.99 | 1.19 |
| And 2 | 1.21 | 1.68 | 1.22 |
| And 3, without delaying any clock beyond its own error | 1.00 | 1.45 | 1.20 |

On twelve other seeds that last row had a mean of 1.25. Noisy clocks with early tails limited the shift to 4 to 7 µs, so those can now be delayed by half a deviation. Precise clocks allowed about 9 µs.
Changes 1 and 2 cost 2.8 points in `zone-skew`, so they end at a distance of 125 µs.

Seeds 301 to 308, not tuned on, 3 s each. The result includes [lower odds of a skew](win-ratios-on-even-paths.md#lower-odds-of-a-skew). No pair was inverted beyond its reported bounds.

| Race size | Mean, before and after | Worst | Seeds above 1.15 |
|---|---|---|---|
| 2 | 1.29, 1.06 | 1.49, 1.24 | 8, 1 |
| 8 | 1.51, 0.98 | 2.07, 1.48 | 6, 3 |
| 16 | 1.95, 1.19 | 3.35, 2.02 | 7, 3 |

The market that showed the bug went from 1.7 to 0.88.

**Cost.** A fast clock with an early tail is later than before by the shift. In that market the lowest win ratio is 0.14, against 0.2 before and 0.31 under true offsets. In two of four seeds of `cycles.toml`, the lowest fell from 0.7 or 0.8 to 0.5,
and the mean gain rose from 1.08 to 1.36, which includes [averaging](../dense-traffic.md). Those seeds had 6 pairs beyond their reported bounds before, and 7 after.

**What remains.** The slow clock keeps its lead over the clock with the tightest report under any rule that respects both reports. Its wins could fall further only if such precise clocks were delayed behind all others too. That was not built.

**Tests.** `TailShiftTest`, `GroupSkewTest.nearGroupOfSlowClocksGetsNoLead` and `SkewedRaceTest`, whose former expected failure passes. Another seed is now the expected failure.
