# The true report of a noisy clock was refuted

Found by an independent model tester of the clients' record.

**Symptom.** A clock with skewed jitter of ±400 µs and a report of 419 µs became `BOUND_REFUTED`. Under `strict_reported_bounds` it then got a penalty of 500 µs.

**Cause.** A reading's error was taken as the estimated mean plus the jitter. The mean of skewed jitter is far from the middle of the report, and the estimate was near 0.

**Fix.** For jitter above `max_clock_deviation`, the estimate refutes a report only if two consecutive readings differ by more than twice the
bound, or if the mean itself has shifted beyond it. Such a clock is flagged `HIGH_DEVIATION` in any case, so its bound does not rest on the report.

**Test.** `GoodClockTest.skewedJitterWithinReportDoesNotRefuteIt`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
