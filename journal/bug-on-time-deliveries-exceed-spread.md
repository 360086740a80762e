# Two deliveries that were marked on time were further apart than the spread target

Found by the acceptance check, with 2.7 ms under a target of 2 ms; see acceptance-check.md.

**Cause.** A delivery was on time until `spread_target` after the release time, on its relay's clock. But a firm whose compensation
exceeds its real delay receives the batch before the release time, and two relays' clocks differ.

**Fix.** The leader puts the market's largest lead into each key, no relay sends earlier than that, and relays and both clients count
the lag from that earliest time. A relay also adds its clock bound to each probe's arrival time. The field is appended to `Key`,
so clients of 0.2.0 keep working, with their weaker mark. A newer client ends with an error at a relay of 0.2.0.

**Rejected.** Holding an early batch in the client until the release time is provable would undo the compensation, since the client's
lower bound trails by its path delay. Counting only the compensation above the measured delay assumes a symmetric path, which a firm controls.

**Cost.** The period in which a delivery is on time is shorter by the largest compensation and two clock bounds. After a firm's
compensation grows, it takes full effect only with the relay's next report, within about 100 ms. The system simulation, whose
longest step makes every hop and clock bound 400 µs, can prove only 2.07 ms, so its clusters now have a target of 2.2 ms.

**Not covered.** The Java client's bound can be wrong during the first 100 ms of a fast slew; see client-clock-bounds.md.

**Tests.** `SustainedReleaseTest.marksDeliveryThatIsBeyondSpreadTargetFromFirst` (2.285 ms before) and `python/tests/test_late_mark.py`.
`SimulatedTree.assertPromisesHold` now allows one spread target instead of two.
