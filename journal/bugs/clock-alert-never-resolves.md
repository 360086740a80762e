# `BilbrookReplicaClocksMoved` kept paging after one correction

Found by an independent model tester of monitoring.

**Cause.** After a step of the wall clocks, market time approaches them at 20 ppm, or 12 ms in the rule's 10 minutes. The rule
fires above 10 ms, so a step of 1 s paged for 14 hours.

**Fix.** The rule's period is 5 minutes. `BilbrookFrequentElections` had a similar error: `delta` extrapolates, so three
elections counted as more than three. It now takes the exact range of the term.

**Cost.** A slew of most replica hosts' clocks against market time pages from 33 ppm, instead of 17.

**Test.** `MonitoringTest.noAlertFiresNearItsCondition`, with `promtool`.
