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

## What remains

The overloaded host gains nothing, because the fit reads its scattered round trips as asymmetry. Calibration is still 0.23 where
paths hide whether the clocks are good. [Three cases](bug-filter-misreads-path-changes.md) are worse than before.
