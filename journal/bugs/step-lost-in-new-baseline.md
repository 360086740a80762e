# A step in a new baseline was never flagged

Found when a model tester's script left a step of 500 µs unflagged in one of three runs on an overloaded host. That run's cause is not established; simulation shows the same symptom.

**Symptom.** A clock 1.5 ms away reported 20 µs, stepped by 500 µs, and stayed healthy and uncorrected, outside its declared bound.

**Cause.** A baseline absorbed a step in its first 0.8 s, or one within its noise. Congestion restarts a young baseline, which also discarded a flagged step.

**Fix.** The host's two clocks show a step without network noise. One that exceeds twice the recent reports and the jitter's extent, plus a harmless error, is *deferred*: it is corrected and can be flagged at once,
but the baseline does not see it. It is released when the baseline has 4 s of probes and is precise enough to follow it, or when causality or the market offset contradicts it.

Simulated markets of six firms, of 100, in which the clock ended unflagged or over 100 µs out:

| Step | Queues up to | One worker: before, after | Two workers: before, after |
|---|---|---|---|
| 0.1 to 3 s after the logon | None | 21, 0 | 21, 0 |
| | 1 ms | 36, 0 | 64, 0 |
| | 8 ms | 62, 7 | 82, 30 |
| 4 to 10 s after it | 1 ms | 4, 0 | 13, 0 |
| | 8 ms | 10, 2 | 32, 19 |

In every remaining case the clock was flagged at first.

**Failed attempt.** Making every step of over 200 µs significant did not protect it from a restart.

**Cost.** On a long path, a clock with a false report that is set right gives the same probes. It was flagged and miscorrected if the baseline had settled, and now also is in a new baseline.

## A flagged step was lost later

**Cause.** A released step was only part of the filter's shift. When queues made that insignificant, the baseline absorbed it.

**Fix.** It is then deferred again, unless the transits prove its reversal.

## A reversed step stayed corrected

Found by an independent model tester of the first fix, which caused it.

**Symptom.** 0.3 s after its logon on a path of 1 ms, a clock stepped by 500 µs and was slewed back, or its host's monotonic clock lost 500 µs. The exact clock stayed flagged, and was placed 500 µs early.

**Cause.** The unsettled baseline absorbed the opposite movement, and the deferred step was added to it.

**Fix.** A proven opposite movement is subtracted from the deferred step, and restarts the baseline. The next section revises this fix.

Simulated markets in which a clock ended with the wrong status or over 100 µs out, before and after the last two fixes:

| Case | Markets | Before | After |
|---|---|---|---|
| A reversed step, 0.1 to 6 s after the logon | 512 | 364 | 0 |
| A reversed step, 0.05 s after it | 64 | 64 | 2 |
| One to three reversed steps or monotonic jumps, with logons and queues | 2,500 | 283 | 48, of which 8 are new |
| A lasting step, 0.05 s after the logon | 16 | 0 | 16 |
| A lasting step under queues of 1 ms | 400 | 0 | 0 |
| Under queues of 8 ms, 0.1 to 3 s after the logon: one worker, two workers | 100, 100 | 6, 30 | 13, 18 |
| The same, 4 to 10 s after it | 100, 100 | 1, 19 | 2, 7 |

**Cost.** A step in a session's first 0.1 s counted as an error at the logon, since no earlier offset could show its reversal. Queues can resemble a reversal.

**Failed attempts.**

- Undoing the subtraction when the proof reverses, or accepting only proofs on the shortest path, changed little under queues of 8 ms.
- Deferring the steps of the first 0.1 s too flagged all 16 lasting ones, but left 16 of the 64 reversed ones wrong.
- The first version restarted the baseline after it had accepted the block. The empty envelope entered the new baseline with a weight of 0, and its NaN offset reached the worker's median, and so
  all its sessions. They were `HEALTHY` with a bound of 2 s, and their orders were refused. Seed 19 of `SystemSimulationTest` showed it. A restart now discards the block.

## A wrong clock lost its flag

Found by an independent model tester of the clocks. The fix of the reversed step caused it.

**Symptom.** On a path of 1 ms, a clock stepped by 800 µs 0.3 s after its logon, and slewed back by 200 or 400 µs. On an overloaded host it was flagged for 2 s, and then stayed healthy and uncorrected with a declared bound of 21 µs.
Orders were inverted beyond their declared bounds. So they were on a quiet host after a slew that overshot true time, or a lasting step in the session's first 0.1 s.
With exponential path jitter of 2.5 ms, 6 of 14 steps lost their flag, with or without a slew.

**Causes.**

- Only movements against the step were counted. Movements of both signs, such as those of market time, therefore added up to a reversal, and the baseline absorbed an overshoot.
- While every block is queued, the least delay is not the path's, and queueing passes for a proven movement.
- A remainder under the least deferred step was discarded. That is over twice the reported bound.
- A step before the second block was not deferred.

Simulation shows each cause. The tester's partial reversal did not recur in an instrumented run, so which cause acted there is not established.

**Fix.** While the baseline is unsettled, every proven movement is added to the deferred step, with its sign, and no remainder is discarded. The steps of the first two blocks are deferred again.
A movement is ignored if the interdecile range of the recent delays exceeds both 300 µs and half the movement.

Simulated markets of six firms. The first count is of wrong clocks that ended healthy and over 100 µs out, and the second of all that ended with the wrong status or over 100 µs out:

| Case | Markets | Before the fix of the reversed step | With it | Now |
|---|---|---|---|---|
| A lasting step, 0.05 to 1.5 s after the logon | 84 | 13, 13 | 17, 17 | 13, 13 |
| The same, then a slew that reverses it | 336 | 0, 233 | 0, 1 | 0, 5 |
| The same, then a slew that reverses a part, overshoots or adds to it | 1,344 | 190, 1,035 | 475, 702 | 190, 224 |
| A step and a slew, with jitter and mean queueing of 200 or 600 µs | 240 | 0, 240 | 50, 61 | 0, 21 |
| A step, with or without a partial reversal, under mean queueing of 1.2 to 5 ms | 432 | 0, 303 | 156, 309 | 0, 277 |
| A step, with or without a slew, while market time moves by up to ±300 µs | 192 | 0, 144 | 99, 121 | 0, 28 |
| A lasting step under queues of up to 1 ms | 480 | 0, 0 | 0, 0 | 0, 0 |
| A lasting step under queues of up to 8 ms | 240 | 26, 30 | 12, 21 | 4, 11 |

No market is in the first count now that was not in it before the fix of the reversed step. Outside the last row, all of those have a probe every 10 or 20 ms, and stepped within their first eight.
On real processes of a loaded host, the tester's script showed no final inversion in four runs of seven clocks, two of them with the path jitter. Every wrong clock ended flagged, but those with a slew were up to 811 µs out, within their declared bounds.

**Failed attempts.** Without the test of the delays' range, 9 of the 432 markets with heavy queueing lost the flag, and 2 of 28 clocks on real processes. Comparing the median delay with the least one instead left 10 of 432.

**Cost.** A jump of the monotonic clock in a session's first 0.1 s, or a reversal under heavy queueing, leaves an exact clock flagged and miscorrected, as before the fix of the reversed step. Its declared bound covers the error.
A movement of market time that no settled peer shows enters a deferred step: 100 µs of it left a flagged clock 101 µs out.

**A regression of that fix,** found by another independent model tester of the clocks. A step in a session's first 0.1 s was miscorrected, or lost its flag, in 7 of 8 clocks
whose peers had moved together earlier. A new session took the worker's whole common movement for its own. Its first total is now only the origin, at no cost.
`stepInFirstTwoBlocksExcludesMovementOfPeersBeforeLogon` shows it.

The fixes were kept. Undoing them fails 23 cases of `StepInNewBaselineTest`, and restores a loss of the flag that needs only one step and congestion: 26 of 240 markets instead of 4.

## The peers' repair cancelled a step

Found by the same model tester. The fix of the reversed step caused it.

**Symptom.** The peers repaired a common error of 500 µs just after a distant clock's step in its new baseline. The clock ended healthy and 500 µs out in 5 of 10 runs, against 0 of 5 before the fix of the reversed step.
One long run had 193 inversions.

**Cause.** The peers' movement was taken for that of market time and subtracted from the deferred step, although the clock's own transits did not move.

**Fix.** The peers' movement reduces a deferred step only as far as the clock's own transits or the market offset have moved the same way (`ExcludedMovement`).

On real processes, with seven peers and three distant clocks, all three ended healthy and about 500 µs out in 5 of 6 runs before the fix. After it, all were flagged and within 81 µs in 6 of 6.
One run of each build without the repair was right.

9,000 seeded markets of six firms combine steps, slews, monotonic jumps, movements of market time and of the peers, queues, and one or two workers. *Wrong* is over 100 µs from the peers at the end:

| The peers | Markets | Wrong and healthy: before, after | Wrong: before, after |
|---|---|---|---|
| Do not move | 2,242 | 115, 112 | 412, 418 |
| Repair an error in the step's direction, by a step | 1,136 | 252, 149 | 877, 748 |
| The same, by a slew | 1,155 | 304, 194 | 987, 843 |
| Repair an error against the step's direction | 2,300 | 258, 257 | 1,922, 1,924 |
| Step away from true time, in the step's direction | 1,097 | 496, 496 | 633, 638 |
| The same, against it | 1,070 | 199, 189 | 457, 458 |
| All | 9,000 | 1,624, 1,397 | 5,288, 5,029 |

The first count rose for no kind of movement of the clock or of market time, no kind of queue and no worker count. The same 72 markets, all with peers that step away from true time, had disjoint declared intervals before and after.

**Cost.** 231 markets left the first count and 4 entered it. Two of those were wrong but flagged before. In the other two the peers' corrections oscillate; one is a lasting step without queues or a movement of market time, a class
that went from 15 to 16 of 51. 20 markets entered the second count, 16 of them while market time moved.

**Failed attempts.** Each count is of markets that became wrong and healthy.

- Limiting the peers' movement to the clock's own, and nothing else: 61 of 3,000. Most had peers that stepped to a new consensus.
- Also counting the market offset, but letting the limit make the step smaller: 26 of 3,000. A slew during an opposite movement of market time looks like the peers' repair.
- One signed sum of the clock's movements: 10 of 15,000, and 121 became wrong, since a reversal hid a later jump of market time.
- Subtracting the common movement from each proven shift a block earlier, against the oscillation: 85 of 4,000, and 29 more had disjoint declared intervals.

## A repaired clock stayed flagged

**Symptom.** A clock logs on 500 µs out with a true report, and is set right after its baseline has settled. On the long path it stays flagged, and is miscorrected by 500 µs.

**Cause.** The baseline's offset has passed for asymmetry, so the repair is a shift away from true time.

**Failed attempt.** A shift started a new baseline if the report at the old one allowed such an error, the report had since narrowed, and an even path would mean that the clock had moved toward true time.
That cleared 46 of 48 simulated repairs. An independent model tester found that it caused a worse bug, so it was not kept. In simulation, it takes a real step for a repair: a right clock on an uneven path narrows its report from
520 or 1,000 µs to 20 µs, and steps by 500 µs 4 s later. It ended healthy and uncorrected in 64 of 160 such markets, against none without the change.

**Fix.** `RepairLimit` keeps the largest error at the baseline that all reports allow, so a report that narrowed over 2 s earlier excludes a repair. A shift is a repair if the estimate
contradicts the report, that limit allows it, and it is toward the true time of an even path. It then becomes part of the baseline, so a later fault or logon starts from the repaired clock.
A first version used the current report at once, and missed slews that transits showed only after the report had narrowed.

## A reversal that a new baseline absorbed

**Cause.** The host's clocks show a step at once, but only transits show its reversal by a jump or slew of the base clock. An unsettled baseline absorbed that, so the step stayed corrected.

**Fix.** `PreStepOffset` keeps each direction's fastest transit before the step. The baseline's distance from them, beyond what the change of the round trip explains, is the clock's.

Clocks over 100 µs wrong at the end, in 60 random markets each. The path is 1.5 ms long, in half of them uneven by up to 400 µs, with mean queueing of 40 µs to 2.5 ms. No order left its declared bound.

| Case | Before both fixes | After |
|---|---|---|
| No event, or a lasting step in the first 0.8 s | 0, 0 | 0, 0 |
| That step, and a reversal without raw time | 34 | 7 |
| That step, and any other slew without raw time | 31 | 8 |
| A repair with true reports | 57 | 6 |
| The same, and then a logon; or a new fault | 35; 59 | 10; 13 |
| A right clock is stepped wrong as it narrows its report | 0 | 2 |

Most of what remains has a path that is uneven by over half the movement, or a slew without raw time under queues of 1 ms or more. Both are [limits](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path).
The last row is the cost: its two clocks send the probes of a repair. `sweep --case '*' --markets 1 --seed 3001` gave the same output before and after.

## The peers' common shift

A model found three cases in the sweep of 9,000 markets. In two, a distant clock's baseline was compared with what its peers had shown *before* their common step, and the difference passed for its path's asymmetry.
It was then miscorrected by the whole step, 500 µs, for good. So was any distant clock that logged on after a common step.

**Fix.** The fit compares a baseline with the peers' present time if the clock has not shifted with them, and agrees with that time within a third of their shift.
A clock that stayed behind on a path that is uneven by just that much is [the limit](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path).
In `CommonMovementTest`, `oppositeRepairOfPeersDoesNotEnlargeStep`, `repairOfPeersAfterSettledBaselineLeavesNoCorrection` and `clockThatLogsOnAfterCommonStepHasTheSameCorrection` failed before.

[The filter](../clock-filter.md) fixed the third, corrections that alternated after staggered steps, and steps under long queues or in the first eight probes.
The 48 markets with one to three reversed steps were not traced, nor rerun after the last fix. Most have several steps or jumps within seconds.

**Tests.** `StepInNewBaselineTest`. `reversedStepOnWorkerWithTwoFirmsKeepsBoundsWithinWindow` shows the NaN offset, and `stepAfterNarrowedReportIsNotTakenForRepair` the step that was taken for a repair.
`stepFollowedBySlewIsFlaggedAndCorrected`, `partlyReversedStepOfJitteryClockIsFlaggedAndCorrected`, `stepUnderOscillatingMarketTimeIsFlaggedAndCorrected`, `stepUnderHeavyQueueingStaysFlagged` and `stepInFirstTwoBlocksIsFlaggedAndCorrected` show the lost flag.
`commonRepairOfPeersDoesNotCancelStepInNewBaseline` and `CommonMovementTest` show the cancelled step.

`repairOnUnevenPathIsNotFlagged`, an expected failure, shows what remains: a repaired clock that stays flagged and is miscorrected by 500 µs.
Its probes and reports are those of a right clock on a path that is uneven by 100 µs, which steps wrong as it narrows its report. `stepFromTrueTimeIsNotTakenForRepair` requires the opposite answer for an even path,
so trusting the report was not tried, and another threshold would only move the boundary.
