# Refused orders kept an idle cluster in overload

Found by an independent model tester of the limits, on real processes of 0.4.0.

**Symptom.** A firm with 40 gateways and a limit of 100 orders a second sends 50,000. After a third firm's surge of 2 s, 42 to 93% of another firm's orders are refused as `OVERLOADED`
for as long as the flood lasts, while the cluster commits about 1,500 a second. A suspended firm does the same, so suspending the flooder does not help. Four flooding gateways were not enough.

**Cause.** `OrderAdmission` passed each frame to `LoadShedder.admitBytes` before it decided the orders, so bytes that never entered the backlog counted as demand. That demand kept `OverloadDetector` overloaded.
The fair limit then gave the flooding gateways most of the admitted rate, which they did not use. The admitted rate follows the resolved rate, so it fell to a fixed point. Orders that were refused as late or out of range did the same.

**Fix.** `RunSplitter` first measures what a frame would add to the fragment: its accepted records and a header for each run. Only that is demand, for the overload and the memory limit alike.
A gateway's consecutive refusals as `RATE_LIMITED` or `SUSPENDED` are counted and become one run every 10 ms, as those for overload do, so such a flood gives the leader 100 runs a second for each gateway instead of one for each frame.

**Cost.** Those refusals arrive up to 10 ms later. A frame with a refusal is scanned twice; one without is still copied as one run.

**Test.** `RefusedFloodTest`, for each of the four reasons. Before the fix, 833 to 852 of another gateway's 1,000 orders were refused 1.5 to 2 s after the surge.
