# Open: `bench` cannot fail for an unfair market

Found by an independent model reviewer of the checker.

**Symptom and cause.** Each row is a run that exits with 0. Its test is an expected failure in `OpenCheckerBugsTest`.

| Run | Cause | Test |
|---|---|---|
| A right clock is flagged seconds before its scheduled degradation | A clock event exempts its gateway from `false_flag`, both checks of bounds and most checks of refusals for the whole run | `reportsFlagLongBeforeGatewaysClockEvent` |
| One participant is first in every batch | Only `acceptance` and the system simulation check `first_delivery` | `reportsParticipantThatIsAlwaysFirstWithoutExactChecks` |
| One gateway wins every race | Win ratios are reported, but have no limit | `runInWhichOneGatewayWinsEveryRaceDoesNotPass` |

**Fix.** None was attempted.
