# `bench` could not fail for an unfair market

Found by an independent model reviewer of the checker.

**Symptom and cause.** Each row is a run that exits with 0.

| Run | Cause | Test |
|---|---|---|
| A right clock is flagged seconds before its scheduled degradation | A clock event exempts its gateway from `false_flag`, both checks of bounds and most checks of refusals for the whole run | `reportsFlagLongBeforeGatewaysClockEvent` |
| One participant is first in every batch | Only `acceptance` and the system simulation check `first_delivery` | `reportsParticipantThatIsAlwaysFirstWithoutExactChecks` |
| One gateway wins every race | Win ratios are reported, but have no limit | `runInWhichOneGatewayWinsEveryRaceDoesNotPass` |

**Fix.** A clock event exempts its gateway only from its start until 10 s after its repair. `bench` checks `first_delivery`, and the new `win_ratio`.

Two cases stay outside these checks. Participants of different load threads are not compared, because the threads' scheduling decides between them; `max_lead_us` reports those. And on uneven paths a win ratio is not judged, because no probe can tell such a path from a clock's error.

**Test.** The rows above, and `reportsFlagLongAfterRepairOfClock`, in `ExemptionLimitTest`.
