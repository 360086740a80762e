# The admitted rate oscillates when commits are slow

**Open.** With 150 ms for each log write and four times the capacity offered, goodput can fall below 90% of the best, and light senders can be refused.
`CpuShortageTest.commitDelayDoesNotLowerAdmittedRate` asserts both. It failed at a65066f5 and passes at 1c849328, with no fix between them.

At 1c849328, seed 4 fails and seeds 0 to 3 and 7 pass; select one with `-Dsimulation.firstSeed=4`. No case is marked as an expected failure, because
the failing seeds change with unrelated commits. For the same reason the default seed can fail again.

**Cause,** inferred from traces of `OverloadDetector`. Slow commits resolve a worker's backlog in bursts of 2 to 3 MB, 500 to 700 ms apart. The resolved rate is
averaged over 250 ms, and both the admitted rate and the target backlog follow it. The admitted rate therefore swings between 1 and 21 MB/s,
and the next backlog is again admitted as one burst. The reported base delay, about 110 ms, is also below the delay without a queue, about 200 ms.

## Attempts

Goodput as a share of the best, from one run each. None of these changes is in the product.

| Change | Seed 0 at a65066f5 | Seed 0 after 1c849328 | Seed 4 after 1c849328 |
|---|---|---|---|
| None | **0.82** | 1.07 | 0.99, **light senders refused** |
| The leader's median commit time converges faster | Not run | 1.08 | 0.98, **failed** |
| A correction time of at least four base delays | Not run | 1.08 | 0.96 |
| Average the resolved rate over at least three base delays | **0.87** | 1.06 | 1.04 |
| That, and size the orders in flight by the peak rate | **0.80** | 1.07 | **0.85** |

The longer average helps in both failing runs, but does not meet the limit in the first.
