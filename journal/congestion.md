# Good clocks under congestion

## Problem

`overload.toml` had billions of reported-bound inversions, a false flag, and declared bounds of 100 times
the reports. `smoke.toml` on two cores had thousands of inversions. The acceptance check saw a few orders of
good clocks refused as `CLOCK_OUT_OF_RANGE`.

The guess was that queueing leaks into the corrections. For clocks that report a bound it was wrong. We recorded
every probe and each true error in five congested runs, and replayed them. No correction was off by more
than 49 µs, which is an uncorrected offset, and the probes flagged nobody. Logging each raised run, status change
and inverted pair found five other causes.

| Cause | Evidence | Change |
|---|---|---|
| A client with a full socket queue sends old orders behind a fresh probe, and shedding drops the fresh ones | The busiest gateway was flagged `BACKDATING` in the surge, with a penalty of 3.4 ms. Every inversion after the load's start came from that | A full frame without a watermark promises nothing about the next one; see [backdating](backdating.md) |
| The load generator started its schedule late, and submitted orders from before its own watermarks | Runs were raised by up to 24 ms, all at the load's start. These were the inversions of `smoke.toml` | The generator skips arrivals that precede its start. The service was right to raise them |
| A handover accepted orders up to `max_window` below the horizon, also from a gateway that had been late | Orders 4.6 ms after their true time, with a handover's bound | The tolerance is the jitter plus the reported bound, and zero once an order lies below it |
| A report counted only while the slew-proof bracket was within `max_window`. That widens by 10% of the elapsed time, so one frame that queued for 5 ms lost the report | 5 to 17% of the probes had over three times the reported bound | The test uses the bracket that widens at 1,000 ppm, which is also the one that contradicts a wrong market offset |
| Without a report, half of the first probe's delay became the correction, and stayed while faster probes arrived | -13 ms at an uplink delay of 1 ms, which puts orders 12 ms into the future, beyond `max_window`. Up to -36 ms in another run | The correction is shrunk by its noise, and kept within the causal bracket |

The refusals themselves did not recur in our two acceptance runs without clock faults before the change. The
last row is their mechanism by inference from the recorded corrections.

Acceptance runs with a common offset showed the same in two more places. After a restart of all nodes with an
offset of 29 ms, 446 orders of reporting gateways were refused: the offset was not fitted yet, and a stalled first
probe let the posterior take it for asymmetry. And a refuted clock that logged on behind a stall followed its raw
probes, to -360 ms. So every correction is now kept within the bracket, and a refuted clock's is shrunk too. A run with
that offset and without clock faults then refused none as `CLOCK_OUT_OF_RANGE`.

## Results

The fourth change alone, in the replays: the share of probes with over three times the reported bound. The
rest are mostly sessions in their first second.

| Recording, 8-core host | Before | After |
|---|---|---|
| `smoke.toml` on two cores | 17.4% | 3.3% |
| A twentyfold surge from 400,000 orders a second, two runs | 5.5%; 13.9% | 1.3%; 3.4% |
| `faults.toml` at 200,000 orders a second | 9.3% | 2.3% |

All changes together. The runs were not alternated, and the load was the same but for the generator's start.

| Run | Inversions, before | After | False flags | Bound ratio p99, before | After |
|---|---|---|---|---|---|
| `overload.toml` cut to 11 s, 32 cores | 3,445,848 | 0 | 1, then 0 | 1.53 | 1.52 |
| The whole `overload.toml`, 32 cores, on a quieter host | | 0 | 0 | | 1.52 |
| The twentyfold surge, 8 cores | 202; 20,462 | 0; 0 | 0 | 482; 613 | 1.50; 1.50 |
| `faults.toml` at 200,000 a second, 8 cores | 4,912 | 0 | 0 | 557 | 1.52 |
| `smoke.toml` on two cores | 344; 0; 11,906 | 0; 0; 0 | 0 | 602; 502; 1.50 | 1.53; 1.47; 1.46 |

`simulate` gives the same accuracy, win ratios, calibration and detection times as before on `peak.toml`,
`cycles.toml`, `degrade.toml` and `asymmetric.toml`.

## Not fixed

One acceptance run had a clock that stepped by 560 µs twice a second, with a true bound, behind queues of up to
40 ms. Some steps were taken for a change of the path and went uncorrected for half a second. Once, its correction was
520 µs wrong and it was flagged for 1 s; the replay did not repeat that. No promise was broken. Keeping signalled steps
out of the baseline would cure the first, but each measured step includes one reading's jitter, and their sum would
wander into the baseline. It was not built.

## What did not help

The gain of `smoke.toml` on two cores was 0.23, 0.34 and 0.64 before, and 0.21, 0.29 and 0.26 after; the replays
give identical corrections, so the difference is that of the runs. Hardly any probe is fast, so corrections
converge slowly: in the worse recording their error was still 9 µs after 10 s, against 18 µs uncorrected. Trusting
noisy probes more gained little, and moved other corrections toward the edge of their reports.

| Share of the estimated noise in the asymmetry's posterior | 1 (kept) | 0.7 | 0.45 |
|---|---|---|---|
| Error in that recording, µs | 11.6 | 10.6 | 10.0 |
| Largest error in the three recordings under faults and surges, µs | 48 | 53 | 62 |
| Probes in those with an error above 80% of the report | 0 | 0 | 112 |
