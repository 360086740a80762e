# Bounds on a firm's clock

## A slewed monotonic clock

A participant bounds market time by causality, and allowed its own clock 488 ppm between probes. chrony
may slew at 83,333 ppm. In a test with slews of ±5,000 and ±83,333 ppm the bounds excluded market time.

| Option | Result |
|---|---|
| Always allow 12.5% | Our first guess. A probe every 100 ms makes that 12.5 ms, so every batch would be marked late |
| Use the wide interval only for 1 s after the narrow one is contradicted | Built first, for Java 17 to 21. A slew shows only at the next relay timestamp or probe, so the narrow interval was wrong for its first 100 ms |
| **Read `CLOCK_MONOTONIC_RAW`** | Built for every Java version: see [clock-evidence.md](clock-evidence.md) |

Without a raw clock a participant always uses the wide interval, and most batches are marked late. With one, it still
does so for 1 s after a contradiction.

## Daemons

ClockBound's segment holds the VMClock disruption marker that the daemon last saw. The reader compares
it with the device's every 50 ms. The layouts were checked against ClockBound's source and tested on
files; no host with the device was available.

chrony takes a reference clock for exact. Amazon's driver publishes the clock's error in
`phc_error_bound`, which is now added. Where nothing is published the error is unknown, and reporting
no bound is the only safe answer.
