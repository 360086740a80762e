# One filter for each gateway's clock

## Problem

The shift, route, jump, common-shift and baseline detectors made discrete decisions on which corrections and penalties depended.
Their tests demanded opposite flags for the same probes, and widened tails left a median calibration error of 0.12.

## Options

Race accuracy in percent from `sweep --case`, **on the tuning seed only**. The first two columns have two markets, and the others
only the first of them, so differences under a point mean nothing. The detectors had no raw time. Later changes to the fit and
the drift threshold were not measured.

| Case | Detectors | Port of the prototype | One Lomax queue | Mixture, baseline from the envelope | **Slew measured only at the usual delay** |
|---|---|---|---|---|---|
| `even` | 83.9 | 84.4 | 84.9 | 84.9 | 84.9 |
| `noisy-host` | 82.7 | 82.4 | 77.7 | 83.3 | 83.0 |
| `overloaded-host`; raw stamps 59.3 | 59.5 | 59.0 | 55.9 | 59.4 | 59.3 |
| `vms-low-bias` | 70.6 | 66.4 | 67.5 | 68.2 | 70.4 |
| `vms-ptp-no-report`; raw stamps 82.6 | 82.2 | 78.6 | 81.2 | 82.9 | 82.8 |
| `ingress-jump` | 83.8 | 71.4 | 81.6 | 79.3 | 83.0 |

The port, with plain tails and the existing market fit, lowered the median calibration error of 39 cases from 0.123 to 0.078,
raised `common-step` from 60.6 to 84.1, and kept `ptp-uneven-40` above raw stamps (83.2 against 82.6).

## What failed

- **Letting the hypotheses divide a change between clock and path.** Gradual queues passed for a new rate, and moved good clocks
  by hundreds of microseconds. `Baseline` now divides it by the change of the round trip, so the filter only smooths.
- **One Lomax distribution for queueing** is cheaper, but the best of eleven settings reached 80.6 on `noisy-host`.
- **A stiffer model for raw time** gained nothing.
- **The learned queueing absorbed changes of the floor,** which stayed wrong by milliseconds. The envelope now moves such a floor.
- **Limiting asymmetry to the half round trip around the worker's centre alone** moved good clocks by 375 µs when a group's skew was wrong.

## Regressions, and their causes

| Symptom | Cause | Fix |
|---|---|---|
| A shorter, uneven route lost a correction of 24 µs | The baseline always restarted on the shortest path | With raw time, a baseline whose error the leader has measured is kept |
| A good clock was 127 µs wrong on a path without a sharp floor | The two directions' queueing moved oppositely, and the slew's noise ignored that | The noise includes how far blocks miss both floors. Using the mean queueing instead slowed the tracking of wander; the envelope's gap was too small |
| A clock stayed flagged 7 s after a slewed repair | The slew lowered the filter's delay, which restarted the baseline | A shorter path needs a block with a shorter round trip |
| A clock that was 500 µs slow from its logon led by 13 µs | Only the slew's deviation was penalized | So is the baseline's, as far as the clock is unsynchronized |
| After stalls and restarts, 114 of 1,944 good clocks kept a false shift and were over 60 µs wrong | The carried baseline is net of a market offset that had been wrong; and a worker's centre absorbed the baselines of such clocks | A logon infers no shift for a clock that appears right, and the fit removes a worker's shift that its centre cancels. 30 remain, within the uncertainty of the market offset |
| A system simulation made no progress | Not the clocks: another random stream reached a leader that was slow for its predecessor's cause and then for another. The ended cause kept forbidding a transfer | Only current causes count |

The false shifts were found once the tests' limit on a bound stopped using the estimator's own correction.

## False flags on real hosts

The filter passed its simulations, and then flagged 17 to 111 good clocks in each run at 2 million orders a second. Probes that were recorded from
overloaded processes and replayed showed these causes:

| Cause | Fix |
|---|---|
| A session's first block can last a millisecond, and its jitter entered the usual rate between the host's clocks at full weight. The true rate then counted as a drift for good, which moved the clock while queues hid its offset | Blocks are weighted by their duration, the threshold includes the usual rate's precision, and precise transits correct that rate |
| The first version of that correction also used noisy transits, and moved a good clock by 4.8 ms | It is scaled by their precision |
| A small slew between the host's clocks confirmed a measured one of any size | It must explain half of it |
| Heavy jitter, or a pause of 30 s, passed for a slew between the host's clocks, and the jitter also for a new route | Both thresholds include the jitter's effect, and a block predicts at most 0.4 s |
| Peers' queues misplaced a worker's centre, and the fit gave a good clock an error of 4.8 ms | An error that the gateway's own round trip excludes is not corrected |

In a replay of a collapsed `peak-baskets.toml` that these fixes were not tuned on, 51 of 600 clocks were flagged before them and none after.
Six corrections still exceeded their reports by over 20 µs, in 0.02% of the probes: after pauses of seconds, or at a first block behind a queue of 10 ms or more.

## Smaller changes

- A clock that has moved by 12 µs is followed at once in its next session. Win ratios of `drift-logons` went from 0.40 to 2.24 to 0.73 to 1.45 in four tuning markets. Ignoring the stamping clock's rate in such a session gained nothing.
- A nearby group's prior odds of a skew fell from 4 to about 0.5, which raised `even` by 0.2 points. Odds of 0.3 for every group raised the calibration error of `zone-skew` from 0.056 to 0.087.
- A probe costs 270, 330 and 510 ns at frame intervals of 1, 4 and 16 ms, against 267, 335 and 536 ns in 0.3.0 (medians of three alternating runs, before the fixes of the false flags).

## Result

On three markets of each of 39 cases that were not used for tuning (`--seed 1001`), before those fixes, accuracy was between 0.8 points below
the detectors' (`ingress-jump`) and 21.7 above (`common-step`). With the fixes, on three new markets of each case (`--seed 2001`), it was over a point below the detectors' in `ingress-jump` (1.7) and `ingress-jump-no-report` (1.1).
The baseline of the published figures is commit b1f1e172, which has the named cases and still the estimator of 0.3.0, with the later zone cases copied in.
The package has 5,800 lines, against 5,700 before and an aim of half that.
The overloaded host still gains nothing, because the fit reads its scattered round trips as asymmetry.
