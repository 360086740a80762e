# Open: refused orders keep an idle cluster in overload

Found by an independent model tester of the limits, on real processes of 0.4.0.

**Symptom.** A firm with 40 gateways and a limit of 100 orders a second sends 50,000. After a third firm's surge of 2 s, 42 to 93% of another firm's orders are refused as `OVERLOADED`
for as long as the flood lasts, while the cluster commits about 1,500 a second. A suspended firm does the same, so suspending the flooder does not help. Four flooding gateways were not enough.

**Cause.** `OrderAdmission` passes each frame to `LoadShedder.admitBytes` before it applies the suspension and the rate limit, so bytes that never enter the backlog count as demand. That demand keeps `OverloadDetector` overloaded.
The fair limit then gives the flooding gateways most of the admitted rate, which they do not use. The admitted rate follows the resolved rate, so it falls to a fixed point. By reading, orders that are refused as late or out of range count too.

**Fix.** None was attempted. Only bytes that could enter the backlog should count as demand.

**Test.** `OpenOverloadBugsTest.overloadEndsAfterSurgeBesideRateLimitedFlood`, an expected failure, in which about 1,700 of 2,000 orders are refused 3 to 4 s after the surge. Its control, within the limit, refuses none.
