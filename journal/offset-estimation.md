# Estimating a gateway's clock offset

## Problem

Between virtual machines, a drift to 500 µs was often never flagged. We recorded every probe of two runs on seven hosts,
with exact clocks and no bounds: A had 100 gateways and 100,000 orders a second on one host, and B three times as much.
The earlier estimator, described below, turned raw stamps' 100% into 61% and 59%.

| Deviation of a gateway's offset from its worker's median, over 2 s, µs | A | B |
|---|---|---|
| Each direction's minimum | 44 | 79 |
| The lower quartile of 50 ms minima | 30 | 60 |
| Means, net of the peers in each block, and weighted | 32 | 61 |
| **50 ms minima, net of the peers in each block, and weighted by the peers' agreement** | **25** | **52** |
| The same, unweighted | 30 | 211 |

The worker's median itself moved by 46 and 124 µs. The half round trip had the same deviation as the offset in every
window, so it serves as a control: it has the path's noise, and no clock.

## Choice

All gateways of a worker end their blocks together, and the median over the firms is removed. One Kalman filter follows
the rest, and its time constant grows with the noise. That replaces five fitted horizons, their selector and the
worker's own error estimator. The package is not shorter: about 3,600 lines against 3,120, with the standby flow, the
vote and the uplink limit.

| Replays with injected drifts of 62.5 µs/s; three draws each | False flags, A; B | Median detection, s, A; B |
|---|---|---|
| Blocks weighted mainly by their own round trip | 2-6; 10-19 | 0.9-2.5; 2.7-4.6 |
| Mainly by the peers' agreement | 0; 0 | 0.9-2.1; 3.1-4.0 |
| The same, keeping suspect blocks out of the baseline | 0; 1 | 0.9-2.1; 3.0-3.6 |
| **The second row, with six deviations for shifts under 200 µs** | 0; not run | 1.5-2.8; not run |

B's noise does not allow detection within 3 s. Five live runs of `drift.toml` with the second row's rule detected the
drift after 2.4, 1.5, 0.4, 2.2 and 0 s, with win ratios of 0.05 to 0.67. Their logs show two false flags, one of them 2.4 s
after a logon. That led to the last row, and to a higher threshold for a young baseline.

## Failures

- Weighting by a block's own round trip also shrinks the control's variance: the noise was put at 58 µs when it was 97.
- A slewing clock shortens a block's round trip, so a ramp looked like a route change. Raising every short block to the
  floor then collapsed the scatter, and moved 15 of 100 good clocks. Only blocks below the route's range are raised.
- A mean of block minima is biased by one-sided queueing, the more so for a quiet gateway. Regressing the offset on the
  round trip removes that: 4.7 to 2.1 µs in a simulated market. On recording A it cut the gain from 0.31 to 0.04, and
  between real processes it lost too (next section), so it was removed again; ae395e5 has it.
- Baselines from a congested start kept the peers in disagreement, so better blocks never outweighed them. They now restart.

## Between real processes

The gain on one machine is lower than the earlier estimator's 0.9 to 1.0, although that was measured with frames every 2 ms,
and was not repeated here. We recorded `peak.toml` on 32 cores, once at each rate, and replayed it. At the full rate the
service was overloaded, with a median latency of 1 s and gateways moving between ingresses.

| Gain over all gateways | 600,000 a second, frames every 4.8 ms | 2 million, 8 ms |
|---|---|---|
| With the regression on the round trip; the live runs' races had 0.85 and 0.35 | 0.80 | 0.40 |
| The same, extrapolated to the lowest round trip | 0.78 | 0.44 |
| The same regression in the filter too | 0.79 | 0.40 |
| **No regression** | **0.83** | **0.53** |
| No regression, and a baseline that favours the fastest blocks more | 0.85 | 0.51 |

## The envelope

We recorded every probe of five runs on one machine and ten of `drift.toml` on nine hosts. A replay of the first five
multi-host runs gave their detection times to 0.03 s and their win ratios to 0.12.

On one machine, a block has two to seven probes, and half of the uplinks wait for milliseconds. The two directions' floors
agree to about 1 µs, but their lower quartiles differ by up to 15 µs, and by different amounts for each gateway. So the
baseline now comes from each direction's minimum over 16 blocks. The filter remains for detection, since a minimum lags a ramp.

| Replayed gain among the 20 busiest gateways | `degrade.toml` | 1.2M/s, frames every 8 ms | `peak.toml` | `degrade.toml`, 4.7 ms |
|---|---|---|---|---|
| Before | 0.79 | 0.59 | | |
| Envelope of 20 blocks | 0.90 | 0.80 | | |
| 32 blocks | 0.92 | 0.80 | 0.91 | |
| 16 blocks | 0.91 | | 0.91 | 0.86 |
| Only the less noisy half of the firms votes (dropped) | | | 0.90 | 0.87 |
| **Each direction weighted by its stability among the peers** | 0.91 | | 0.90 | 0.89 |

32 blocks flagged 3 of 100 simulated clocks with 40 µs of jitter; 16 flagged none. The last row exists because load raised
the uplink's floor by up to 20 µs while the downlink's stayed within 2 µs. What remains is wander within the envelope's
0.8 s (1.4 µs) and a bias of 1 µs. e8c3041's 1.0 is measured with a free-running monotonic clock, which removes the wander.

| False flags and missed drifts | Cause | Change | Result |
|---|---|---|---|
| Between hosts, win ratios of 3.6, 0.4, 4.3, 1.2 and 4.5 | The standby flow, with 600 µs of noise, contradicted true shifts by chance | It judges only shifts above three times its queueing | 0.4 to 1.6 in replay |
| Detection after 4.5 s | One early outlier stayed in the mean square for 20 s | Mean magnitude over 7.5 s | 2.6 s |
| 10 false flags after an ingress kill at 2M/s; 6 in replay | Overload moved the peers' median | The noise is at least 1.5 times the peers' median shift | 0 in replay. No simulation reproduced these, so this has no test |
| 4 false flags in `degrade.toml`; one gateway in replay | A baseline of 16 congested blocks froze | A shift must show in the envelope | 0 in replay |

Five later live runs between hosts flagged the drift after 0.6, 1.5, 2.5, 1.1 and 2.1 s, with win ratios of 0.27 to 1.47 and no
false flag. They lacked the direction weights, the last row and the final penalty; their replay with those has the same times,
and ratios of 0.14 to 0.73. **Of 200 drifts injected into the ten recordings, 16 took over 3 s** (at most 4.6 s). The one that we
traced coincided with 2 s of queues of milliseconds. A ten times larger rate diffusion changed nothing, and 3.5 deviations for 4
saved one in a hundred. The mean of a block's fastest quarter has 15% less noise than its minimum, and was not built.

The gain between hosts is -0.02 to 0. Each gateway's offset has a lasting bias of 15 to 23 µs, mostly on the
downlink, against clock errors of 18 µs. Learning that direction at the leader, as the workers do for shifts, is untried.

One `degrade.toml` run refused 24%, because a load thread fell behind at the first clock event and never caught up. A profile of
another run showed 35 deoptimizations there. The load generator's warm-up now has clock events, and later runs kept up.

## The standby flow

A second two-way exchange would cost three messages. One direction is enough to contradict a shift, so the standby
ingress's heartbeat carries a timestamp, which the client echoes on its session. It gives no evidence about asymmetry;
several flows for that purpose were not built.

# The design of e8c3041

## Problem

Races are decided by offset errors of 1 to 2 µs. Probes pass through two polling loops that each
serve about 100 sockets. In a recording of every probe of a `degrade.toml` run (600 gateways, about
450 probes a second each, host load average 57 on 32 cores), one gateway's transit times were:

| µs | Minimum | p1 | p10 | p50 | p90 |
|---|---|---|---|---|---|
| Uplink | 69 | 77 | 103 | 910 | 4,033 |
| Downlink | 72 | 76 | 82 | 100 | 150 |

The floors are sharp and nearly equal, but almost no probe is fast in both directions.

## Options

The recording was replayed through each estimator, with the true error beside each probe. The figure
is the error over 21 s of 588 healthy gateways, net of the market-wide mean.

| Estimator | RMS, µs | Worst gateway |
|---|---|---|
| Kalman filter on whole probes, weighted by round trip (the original design; not tuned) | 13.7 | 43.9 |
| The probe with the shortest round trip of the last second | 8.6 | 16.4 |
| Each direction's envelope, on the clock reading alone | 3.1 | 9.5 |
| **Each direction's envelope, on a monotonic reading that is a free-running oscillator** | **1.6** | **4.3** |
| The same, when the monotonic clock follows the disciplined clock's wander | 2.6 | 7.7 |

The monotonic reading costs 8 bytes a frame. It takes jitter out of the envelopes, and it is the only
way to learn a jitter of 2 µs, or its shape, under 900 µs of queueing. It is tracked like any remote
clock, with its own origin and rate, so forging it gains nothing that forging the held time does not.

The last row is the realistic one for Linux, where the daemon slews both clocks. The benchmark's
default is the row above it. On the cluster, `peak.toml` had a gain of 1.02 with a free-running
monotonic clock and 0.91 with `slew_monotonic_clock`, in single overloaded runs. Replaying the first
run's probes gave 0.76 and 1.69 µs. Always using a 0.5 s horizon would have given 1.35 µs for the
second, but flagged 22 healthy gateways during a backlog; a congested horizon is now never selected.

`simulate` ignored that key at first. With it, the gain is 1.01 against 1.03 on `peak.toml`, 0.98
against 1.00 on `degrade.toml` with equal detection times, and 2.95 against 2.98 on `cycles.toml`. On
an overloaded 8-core host (150 gateways, 300,000 orders a second), alternating runs gave 0.84, 0.80 and
0.80 slewed, and 0.79, 0.75 and 0.90 free: the host's noise decides there. On a recording of such a
slewed run, preferring shorter horizons raised the RMS error from 2.91 to 3.12 µs, and doubling the
allowed wander left it at 2.90. Nothing was changed.

## The first version trusted its fit too early

It fitted the widest band between the envelopes, and fixed the asymmetry baseline after 20 blocks of
50 ms. It passed every synthetic test. On the recording, a cold JVM gave uplink minima of 0.5 to 14 ms
for seconds, and a line through three such points had any slope up to the 1,000 ppm limit.

| | First version | Each fit estimates its own error |
|---|---|---|
| Gateways flagged in warm-up | 4 | 0 |
| Largest lasting bias, µs | 51.5 | 3.8 |
| Samples (one per gateway and 50 ms) whose error plus 2σ left the reported bound | 8,245 | 316 |
| Published deviation against the real one, µs | 10.2 against 3.8 | 2.9 against 1.5 |

The error estimate comes from the spacing of the five lowest minima and the regression's leverage. It
shrinks the correction, weights the baseline and widens the detector's threshold. It is deliberately
high, so 0.45 of it is published; calibration error on the cluster went from 0.18 to 0.015.

## Other failures

- **A route change was taken for a ramp.** When the last fast uplink block reached the old end of the
  window, a line tilted by 35 ppm fitted as wide a band as the true one. The previous rate now competes
  with the band's, by how many minima each puts on the envelopes.
- **A step of the monotonic clock was taken for a route change.** One envelope was from before the
  step and one from after, so the round trip seemed to fall. A horizon is now rejected if its round
  trip is well below that of any single block.
- **Selecting the horizon by squared prediction error** was rejected before it was built: a short
  horizon that follows one-sided queueing would win. The loss counts only predictions that put a
  minimum below the path's delay, which queueing cannot cause.

## A false flag at logon

`simulate` had once flagged one good clock among 2,000. Thirteen seeds of `many-gateways.toml` did not
repeat it, but two of seven seeds of `cycles.toml` did, both within 50 ms of logon and as
`HIGH_DEVIATION`. The filter starts at the first reading, so when that lies in the tail of a skewed
jitter, the next residuals measure it and not the clock. The test now starts at the 32nd reading. In
100 starts of 600 such gateways, 18 flags became none. Detection times in `degrade.toml` are unchanged.

## Paths without a floor

Between virtual machines joined by tunnels, the fastest round trip is 1 to 2 ms and has no sharp edge.
In a recording of 100 gateways that shared one path, their apparent offsets differed by 50 to 250 µs,
against true errors of 18 µs RMS. A shift was followed once it exceeded three deviations of the current
fit, which ignored the baseline's own noise and congestion. It must now exceed the allowance that the
detector uses.

| Replayed through | RMS error, µs | Worst, µs |
|---|---|---|
| No correction | 18.1 | |
| The earlier rule | 16.9 | 319 |
| The earlier rule, clamped to the reported bound unless the detector's allowance is exceeded | 14.9 | 100 |
| **The detector's allowance** | **14.8** | **67** |

On a second, congested recording all three gave 17.7 µs against 17.8 uncorrected. The low gain there is
a limit of the information. A simulated path of 1 ms each way with a sharp floor has a gain of 1.01,
even with 500 µs of jitter, but directions that differ by up to 200 µs leave 0.13: probes measure only
the sum of offset and asymmetry, and the reported bound is then the better evidence.

## What did not matter

RMS error of gateways 100 to 599 on the same recording, against 1.48 µs at the time:

| Change | µs |
|---|---|
| Coarse blocks twice as long | 1.47 |
| Twice as many coarse blocks | 1.53 |
| The lowest minimum alone as the floor | 1.50 |
| Half the process noise in the reading filter | 1.49 |

Extrapolating each floor downwards by 0.3 of its scatter, to offset deeper queueing, went from 1.59 to
1.52 µs on a second recording and from 1.39 to 1.48 on the first. It was dropped.

## Cost

Fitting five horizons at each block cost 900 ns a probe, 68% of it in the fits. The search over all
rates and the two slew horizons now run only while a clock is off its line: 350 ns a probe, with no
allocation, on a shared host. The error also fell, from 1.48 to 1.41 µs.
