# Idle gateways got light senders refused at the start of a flood

Seen once by a model tester on real processes, with 100 idle gateways: about 1,000 orders of a light firm were refused as `OVERLOADED` when another firm began to flood. We reproduced it in virtual time.

**Cause.** At the start of a surge the measured rate is too low, so `LoadShedder` spares the sessions with under three quarters of the mean backlog. That mean counted the idle sessions.
[An earlier fix](stall-in-overload-refuses-light-senders.md) had left them out only of the equal share of the throughput.

**Fix.** Both use the number of sessions that are not idle.

Two simulated gateways offered 1.5 million orders a second for 2 s, to replicas that commit about 300,000. Twenty gateways were idle. Each cell has two seeds.

| Orders a second of eight other gateways together | Their refused simulated orders before | After |
|---|---|---|
| 80,000 | 11, 109 | 0, 0 |
| 140,000 | 694, 177 | 0, 0 |
| 200,000 | 1,416, 1,651 | 344, 18 |

In the last row each of them sends over four fifths of an equal share of the capacity, and is not light. The run on real processes was not repeated.

**Test.** `StallDuringOverloadTest.startOfFloodRefusesOnlyHeavySendersBesideIdleGateways`.
