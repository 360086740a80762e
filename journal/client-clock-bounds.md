# Bounds on a firm's clock

## A slewed monotonic clock

A participant bounds market time by causality, and allowed its own clock 488 ppm between probes. chrony
may slew at 83,333 ppm. In a test with slews of ±5,000 and ±83,333 ppm the bounds excluded market time.

| Option | Result |
|---|---|
| Always allow 12.5% | Our first guess. A probe every 100 ms makes that 12.5 ms, so every batch would be marked late |
| Read `CLOCK_MONOTONIC_RAW` | Built for Java 22 and later. Java 17 has no access to it without native code |
| **Keep both intervals, and use the wide one for 1 s after the narrow one is contradicted** | Built, for the other runtimes |

A slew shows itself at the next relay timestamp or probe, so the narrow interval can be wrong for the
first 100 ms of one. During a fast slew most batches are marked late.

## Daemons

ClockBound's segment holds the VMClock disruption marker that the daemon last saw. The reader compares
it with the device's every 50 ms. The layouts were checked against ClockBound's source and tested on
files; no host with the device was available.

chrony takes a reference clock for exact. Amazon's driver publishes the clock's error in
`phc_error_bound`, which is now added. Where nothing is published the error is unknown, and reporting
no bound is the only safe answer.
