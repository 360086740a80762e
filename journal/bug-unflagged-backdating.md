# Some backdating is neither flagged nor penalized

**Open.** Found by reading the code; see [backdating](backdating.md).

**Symptom.** A firm can backdate by 45 µs at any time, by 50 ms after an outage and by 800 ms in a handover.

**Cause.** An order that is under 50 µs old at sending counts as fresh, and a resent order has no probe from the time of its stamp. The test shows the first case.

**Test.** `KnownClockIssuesTest.backdatingBy45MicrosecondsIsPenalized`, an expected failure.
