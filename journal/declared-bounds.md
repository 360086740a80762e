# Declared bounds

## Problem

With a true report, the bound must hold for every one of 100 million orders, and still be at most 1.5
times the report at the median.

## Options

1. **The reported interval cut by the causal bracket,** as first designed. The bracket confines the
   probe's reading, not an order's stamp. Using it needs a limit on jitter, and a learned limit is
   beaten by a clock with rare outliers at the edge of its report. It is also wider than a typical
   report, so it would rarely cut anything. Not built.
2. **Reported bound + |correction|.** True time is within the report of the stamp, so it is within
   this of the corrected time, whatever was learned and however wrong the ingress's own clock is.

The second is used. With the leader's additions its ratio to the report, on the cluster, was 1.28 at
p50 and 1.52 at p99 in `degrade.toml`, and 1.12 and 1.38 in `cycles.toml`. A firm that reports 2 ms
gets 2 ms, even if the probes show better.

## Clocks in doubt

Without a usable report, the bound comes from causality.

| Bracket | Result |
|---|---|
| Intersection of recent probes, widened at 1,000 ppm | Broken for over 50 ms by a 520 µs slew at chrony's default limit of 83,333 ppm, which left one end stale without contradicting it |
| The latest probe alone | Held, but was 2 to 4 ms on a loaded cluster, because it includes the frame's queueing |
| **Intersection, widened at 100,000 ppm** | Held in the same test; 1.5 to 2.7 ms on a cluster under twice that load, with the leader's additions |

A jump in jitter from 3 to 125 µs broke the bound twice just after the flag, before the jitter model
had grown. Three times the largest recent outlier is now added.

## The step that broke the promise

A `degrade.toml` run had 14 true-time violations at an undeclared step of -500 µs. The misreported
orders are exempt, but the truthful orders before them in the same frame are not, and sorting handed
those the early times. Two changes followed. The first frame's bound covers its probe's deviation,
without waiting for a flag. And the ingress raises a stamp that is further out of sequence than jitter
explains to the latest time before it, so that earlier orders keep their own times.

## Reported-bound inversions in `cycles.toml`

The cluster counted one pair in 45 million orders that was placed against true time although it was
further apart than its two reported bounds. We suspected a bad estimate. `simulate` showed one such
pair too, with both corrections right to 1.6 µs. One clock was 13 µs late with a long early tail, and
the other its mirror. Each offset cancelled part of its tail, so the stamps kept within a report that
the corrected times left by 2 and 5 µs. The fix leaves that part of the offset uncorrected.

| Tail estimate; seven seeds, but only the file's own for the first row | Inversions | Largest excess over a report, µs | Gain on the file's seed |
|---|---|---|---|
| None | 1 | 8.6 | 2.979 |
| The existing peak, which decays within 1,000 readings | 3 | 11.2 | 2.980 |
| A peak for each side that lasts 16,000 readings | 0 | 6.0 | 2.980 |
| **The same in standard deviations, plus twice the offset's deviation** | **0** | **4.0** | **2.976** |

The price is a lasting bias of a few microseconds on about 2% of those gateways: the RMS error of all
corrections rose from 1.63 to 1.89 µs, and one seed's lowest win ratio fell from 0.81 to 0.72. The
other scenarios did not change. An inversion is now rarer, not impossible; only strict mode excludes it.

## Strict mode

`strict_reported_bounds` allows only corrections under which no causally possible error exceeds the
report. In `simulate`, its accuracy equalled that of raw stamps on `peak.toml` (57.5% against 84.3%)
and on `asymmetric.toml` (65.2% against 82.1%), because the paths are longer than the bounds. So it is
off by default.

## Two reference times

The independent check found 99 orders against true time on separate machines, where every gateway
was 29 ms ahead of market time. A reported bound is relative to the gateways' time, and a causal
bracket to market time. Until the leader has fitted the common offset, a gateway without a report was
therefore placed in one time, and a reporting gateway whose stalled frame could not refute its report
in the other. One machine never shows this, because the offset is 0 there. Every bound now covers
both times until the offset is fitted. A market with fewer than five reporting gateways never fits
it, and pays with bounds of at least half a round trip.

That was not enough: the check failed again two seconds after a restart of all nodes on an overloaded
host. The first fit, made from stalled frames, counted as known while it was still near 0. A bound now
also covers both times whenever the gateway's own bracket, with the fit's uncertainty, is wider than
`max_window`, since such a frame could not contradict a wrong fit.

Three clean runs were weak evidence, so `MarketOffsetTest` now runs three ingresses in virtual time,
with stalls of up to 100 ms, restarts, changes of leader and priors that arrive up to 400 ms apart. It
requires that all declared intervals of each 50 ms intersect. Offsets of 4 to 300 ms passed, but the
small ones, which nobody had tried, did not:

| Common offset, ms | 0.4 | -1.2 | 2 | 0, -4, 7, 29, -29, 300 |
|---|---|---|---|---|
| Seeds of 12 with disjoint intervals | 7 | 2 | 3 | 0 |
| Largest gap, ms | 0.18 | 0.97 | 1.77 | |

A fit from slow paths leaves a small offset at 0 and covers it with its uncertainty. A worker with that
prior trusts reports, which are in the gateways' time, while a worker without a prior bounds a gateway
that has no report around market time. The rule above limits the distance between the two to
`max_window`, so a worker that still waits for a prior now adds that much. A worker that has just
received its first prior covers both times for 1 s, for the others that have stopped waiting. All nine
offsets then passed 150 seeds each (`-DmarketOffsetSeedCount=150`).

`acceptance run` on an 8-core host then had no violation in four runs of 45 s, with offsets of 29, 29,
2 and 0.4 ms; 54 to 83% of their orders were acknowledged. A run with 29 ms on three cores had none
either, but refused 99% of its orders and so shows little.

## A bound that cannot saturate

A declared bound is a 32-bit field. The ingress refused at 2 s, but then added the distance of a raise, and
the leader a penalty of up to 1 s and a clamp of any size; both truncated the sum. With scripted runs at the
extremes, 55 of 60 seeds of `DeclaredBoundPropertyTest` had a true time outside the declared bound.

Refusing when the batch is written is not possible, since a gateway's times have been handed to other orders by
then. Reserving the largest value for "no bound" would change every client. So each term has a limit in
`BoundLimits`, which is enforced where the term arises, and the limits sum to 2,140 ms. The price is paid only
with a `max_window` far above its default: a backdating excess counts up to 100 ms, and published jitter up to 20 ms.

The first version refused every order of a session's first 3 s under `max_window = "1s"`, because a worker
without a prior added all of it. That term, and the bracket width that it stands for, now end at 100 ms.

## Steps that no probe shows

The acceptance check found orders 2.55 ms early with a bound of 34 µs. Their clock stepped by that much and back every
36 ms, with a true bound, and the gateway's thread had stalled for longer. The client read the bound only for each
probe, so our reading is that it saw neither step; `ClockStepTest` reproduces that case. Reading the bound at each
submission would not do, since an order can be stamped earlier and on another thread. The client now reports a
bound beyond every window if the step count has risen by two, which refuses that frame. It also reads the bound
again once the frame's orders are fixed, because a step can fall between the probe and the last order.

## A step between stamping and resending

The acceptance check found orders acknowledged 37 s from their true time with a bound of 80 ms. Their clock reported no bound
and was 37 s ahead, an outage lasted as long, and the clock stepped back before they were resent. The new session's probes
described the clock after the step. A reported bound would have covered the old error, but an unknown one covers nothing.

The client now marks a backlog as unobserved if the clock was stepped while any order had no outcome. This also applies with a
reported bound, because the ingress cuts a report by the causal bracket of the clock after the step. Refusing only the orders
before the step would need a probe for each frame of a write, for an event that is rare.

## An unconditional bound

Everything above let a trusted report replace the causal bracket, so safety depended on a flag. A clock that drifted behind
its own queue broke its bound for 7 s, and one that was slow from its logon broke it for good: both give the same probes as a
right clock on another path, so no detector can flag them. Every bound now covers both intervals.

| Option, on a replay of identical probes | Scenarios of 38 with a violation | Median bound on even paths |
|---|---|---|
| The report, until a flag | 7 | 55 µs |
| The intersection of bracket and report, in the prototype | 8 | |
| **Both** | **0** in the prototype | 173 µs in Java |

Both intervals are now placed around market time: the market offset's uncertainty moved from the bracket to the report. Each
worker's bounds then hold by themselves, so the terms for workers that hold different fits are gone, among them `max_window`
for the first second. The time for which an echo is held now also allows for a 10% slew; 1,000 ppm was unsound.
`GatewayClockEstimatorTest.boundHoldsWithFalseReport` is the test.
