# Measuring a participant's path

## Problem

A relay sends earlier to a distant participant, so an error in its path delay is a standing lead or lag.
The limit is 20 µs at peak. A participant sends only ten probes a second, since 1,000 of them at a
gateway's rate would cost several cores.

## Options

| Estimate | Largest compensation among 100 or 200 participants on loopback, µs |
|---|---|
| The gateways' `OffsetEstimator`, echoing the last key | 158, 162, 190, 226 |
| Minimum round trip over 10 to 20 s, echoing the key with the shortest transit, plus the estimator's asymmetry | 22 to 377 |
| **The same minimum, with the asymmetry from that one exchange** | 28 to 53 |

The bare one-way delay is 10 to 20 µs. These are single runs of `bilbrook bench-release` (last in commit 671b2d19) on shared
machines, and the two changes in the second row were not measured apart.

We began with the gateways' estimator, so that there would be only one. Its horizon holds about ten
probes at this rate, and most of them have queued behind ciphertext. Its asymmetry term was worse: in
`fanout.toml` the median compensation fell from 60 µs to 0 within 16 s, where the paths were 63 µs or
more for most participants, because it took queueing on the uplink for path.

The estimate is now half the smallest recent round trip, moved only as far as that exchange's clock
reading and reported bound require. It is exact on a symmetric path, and off by at most the bound on an
asymmetric one. A path that becomes longer is followed within 20 s.

## What it costs

A firm can claim any round trip. `EarlyKnowledgeTest` shows that this gains up to the cap and no more.
The leader leaves room for the largest compensation, so one such firm also delays the market by that
much. Leaving no room would make honest distant firms reliably last. The remedy is to pin the delay.
