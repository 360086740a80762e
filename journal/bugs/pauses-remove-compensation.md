# A noisy clock with on/off traffic lost nearly all races

Found by an independent model tester, as a regression of [the rule for bursts](../bursts.md) before its release.

**Symptom.** A clock with 200 or 500 µs of jitter, whose other orders paused for 100 ms each second, won 5 to 7% of six-way ties on real processes. The target is 8%.

**Cause.** `OrderGaps` weights gaps by length, so one pause dominated the mean for seconds. The steady rate fell to its minimum, and nothing compensated the running maximum.

**Fix.** A gap of over six deviations plus six mean intervals is a pause. Pauses that cover at most 70% of the time are excluded, and the rate is that between them.
`SequenceRule` already adds the compensation back after each. Above 70% they count as before, so bursts do not pass for steady traffic.

Share in `BurstRace` at 500 µs of jitter and 6,000 orders a second. It was not measured again on real processes.

| Pause; period | Before | After |
|---|---|---|
| 20; 1,003 ms | 7.4% | 14.7% |
| 100; 1,003 ms | 3.2% | 15.2% |
| 500; 1,003 ms | 8.2% | 13.9% |
| 700; 1,003 ms | 11.3% | 12.4% |
| 5; 37 ms | 6.2% | 12.3% |
| 5; 10 s | 9.3% | 9.3% |

**Cost.** One comparison for each order, and one division for each frame with orders. [Very dense traffic](dense-traffic-loses-races.md) was a separate bug.

**Test.** `BurstRaceTest.gatewayWithOnOffTrafficWinsItsShare`.
