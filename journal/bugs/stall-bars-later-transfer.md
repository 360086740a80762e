# A leader's stall barred the replacement of a slow successor

Found by seed 21 of the system simulation with default settings, on an earlier revision.

**Symptom.** Orders were acknowledged, but no participant had an on-time batch in the 5 s after a fault added 8 ms between the leader and the relays.

**Cause.** About a second earlier, a leader had been isolated, and was replaced with round trips of 510 ms in three measurements. A transfer counts as one that did not help
if the successor is slow in the same measurement, or if either cause is unknown. That bars the next for as long as the lag lasts, up to 5 minutes. The successor had logged no cause and
a delay of 0, because its own detector had not yet named a measurement.

**Fix.** The successor logs the predecessor's worst reported delay, also without a cause. A transfer helped if the successor's delay is under a tenth of that. Each further transfer needs
another factor of ten, so one cause cannot move the leadership for long. The factor is a judgement; only this seed was observed. Our first fix had only the comparison, and the seed still failed.

**Limit.** A second fault of a similar size, in the same measurement and within the hold-down, still looks like load. So does one in any measurement if the successor has logged no cause.
A review kept that rule: a successor can log no cause each time, so without it overload would move the leadership six times a minute, with no backoff (`transferOfUnknownCauseBarsTransferForSimilarDelayOfAnyCause`).

**Test.** `PlacementTest.transfersAgainOnlyIfThePreviousTransferCutTheDelayTenfold`. The logged delay has no test of its own: seed 21 fails at 9a63276d, and passes there with the fix.
Later changes had moved the seed's events, so that it passed without the fix.
