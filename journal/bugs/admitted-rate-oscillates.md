# The admitted rate oscillated when commits were slow

**Fixed.** With 150 ms for each log write and four times the capacity offered, goodput fell to 82% of the best, or light senders were refused.
`ExcessLoadTest.commitDelayDoesNotLowerAdmittedRate` failed for some seeds, which changed with unrelated commits.

## Causes

- Outcomes arrive in bursts, up to 700 ms apart. `OverloadDetector` averaged them over a fixed 250 ms and corrected the backlog in a fixed 300 ms, so its gain
  grew with the delay. The admitted rate swung between 1 and 23 MB/s, and each burst of outcomes admitted the next burst.
- The base delay contained one median commit time, and was about 110 ms. In one trace the backlog was up to 730 ms old after the surge, at a quarter of the capacity.
  A target below the delay without a queue lowers the rate.
- An overload started from the average rate, which was still the load before the surge.

## Fix

The average spans at least one base delay, and the loop's other durations grow by the same factor. The leader reports four median commit times: under group commit
an entry takes up to two, and a slot can wait as long for a free entry. An overload starts from the recent peak rate.

Only the commit time is multiplied. The wait for other workers contains their queues, so a multiple of it could make the targets escalate.

**Cost.** With slow writes the queue is longer, as the last column shows. Each row is one run for each seed, at 150 ms.

| Controller | Seeds | Goodput, as a share of the best | Seeds with a refused light sender | Slowest outcome |
|---|---|---|---|---|
| Before | 0 to 7 | 0.92 to 1.17 | **1** | 0.8 to 1.0 s |
| Start from the peak; target of two base delays; durations in proportion to the target | 0 to 7 | **0.899** to 1.13 | 0 | 0.6 to 1.0 s |
| The same with three | 1 to 7 | 0.93 to 1.10 | 0 | 0.8 to 1.4 s |
| Four commit times; durations scaled by base delay / 120 ms | 0 to 7 | 1.01 to 1.15 | 0 | 0.9 to 1.6 s |
| **Scaled by base delay / 250 ms** | 0 to 7 | 1.03 to 1.14 | 0 | 1.0 to 1.7 s |
| The same, on seeds that were not used for tuning | 100 to 119 | 1.00 to 1.25 | 0 | 1.0 to 1.6 s |

`OverloadDetectorTest` runs the loop alone against group commit, without a seed. With writes of 150 ms, the admitted rate was 0.27 to 2.7 times the capacity.
It now stays within 0.7 to 1.3, for writes of 5 to 600 ms. That model also chose the scale: with 120 ms and writes of 300 ms, the rate was still 0.78 of the capacity
after 20 s, and with 400 ms it swung from 0.6 to 1.46.

## What failed

| Change | Lowest goodput in three runs |
|---|---|
| A correction time of at least four base delays, alone | 0.96 in two runs; not run on the worst seed |
| An average over at least three base delays, alone | 0.87 |
| That, and a target sized by the peak rate | 0.80 |
| A faster median of the commit time | 0.98 in two runs, and the test failed |

A plain window of bytes in flight was not built: it admits each burst of outcomes again as one burst.

It is undetermined why the simulated backlog stays older than four commit times for about 700 ms after a surge.
