# Two deliveries that are marked on time can be further apart than the spread target (open)

Found by the acceptance check, with 2.7 ms under a target of 2 ms; see acceptance-check.md.

**Cause.** A delivery is on time until `spread_target` after the release time. But a firm whose compensation exceeds its real
delay receives the batch before the release time. No fix has been tried.

**Test.** `SustainedReleaseTest.marksDeliveryThatIsBeyondSpreadTargetFromFirst` is expected to fail, with 2.285 ms.
