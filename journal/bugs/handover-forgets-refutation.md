# A handover forgot that a report had been refuted

**Found** by an independent model tester of the clocks.

**Symptom.** A clock was refuted and recovered. After a handover its bound was 21 µs instead of the wide one, and a wander of 80 µs inverted orders.

**Cause.** A summary carried only the current status. That also lost a refutation behind `BACKDATING`.

**Fix.** The [history](logons-clear-clock-flag.md) carries each flag, and the market time from which the 60 s count.

**Tests.** `ClockHistoryTest.reportStaysUntrustedFor60SecondsAcrossHandovers` and `refutationSurvivesLogonWhileBackdating`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
