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

**Tests.** `SustainedReleaseTest.marksDeliveryThatIsBeyondSpreadTargetFromFirst` (2.285 ms before) and `python/tests/test_late_mark.py`.
`SimulatedTree.assertPromisesHold` now allows one spread target instead of two.

## The start of a fast slew

When a time daemon starts to slow the monotonic clock by 1/12, the Java client underestimated the time since its last probe. Of 200
deliveries that were 3 ms late, it marked 21 on time.

**Fix.** The client bounds market time on `CLOCK_MONOTONIC_RAW`, as the nodes and the Python client do. Punctual
deliveries also stay on time during a slew. It costs two clock readings for each batch, and a warning of the JVM unless native access is enabled.

Java 17 to 21 read that clock through JNA; see client-clock-bounds.md. `NioNetwork` also took any injected clock for a raw one,
even `System::nanoTime`, and no longer does.

**Without that clock, the mark errs towards late.** A key that is 3 ms late on a clock that has lost 3 ms has the same timestamps as a
punctual key on a good clock, until the next probe is answered. So both clients then allow for a slew at all times. That adds up to
12.5 ms between probes, and marks most batches late. Keeping it below 250 µs would take 500 probes a second from each participant.

**Tests.** `SlewedClockTest`, with and without the raw clock. `bin/test-client-build` reads the clock on every installed JDK.
