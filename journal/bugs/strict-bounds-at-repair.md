# Strict reported bounds broke at a clock repair

Fixed, except for a step within the jitter. Found by an independent model tester.

**Symptom.** With `strict_reported_bounds`, a clock that was 400 µs fast and reported 500 µs signalled a step to the true time, and then reported 20 µs. Its next orders were up to 363 µs late, without a flag.
In 30 repairs, 13 pairs were inverted beyond their reports. Declared bounds held.

**Cause.** The order before the step kept its error of 400 µs, because [the frame of a step has no correction](strict-bounds-at-step.md). A gateway's times ascend, so the ingress or `SequenceRule` raised the next orders to that time, beyond their narrower report.

**Fix.** In the frame of a signalled backward step that widens no report, `StampRepair` lowers each stamp to the earliest later stamp or the probe's reading, by at most the step. A later order's stamp is within the narrower report of a later true time,
so the earlier order stays within its own report. A general rule of that kind [lets bursts win races](bursts-win-races.md). This one applies only under that setting, to a frame whose stamps are uncorrected anyway.

**Cost.** The frame's declared bound grows by the distance. An order that is stamped after the probe's reading, and still enters that frame, is early by that delay, which is long only if the client's thread stalls just then.

## An order of an earlier frame

If its error was left uncorrected, as on a path longer than the report, it still raised the orders after the repair. A model tester saw 20 inverted pairs on real processes with a path of 1 ms, and none on loopback.
It has left the ingress before the step is known, and its batch can be committed, so no order of the later ones is right.

| Option | Verdict |
|---|---|
| The leader lowers the earlier order | Too late once a watermark has closed its slot |
| Hold every frame, and its watermark, until its report has elapsed | Adds a frame interval to every order, for a rare event. Not built |
| **Refuse the orders that the earlier frames would raise** | Chosen |

**Cost.** Under that setting, an uncorrected clock that steps back by x has up to x of its orders refused as `CLOCK_OUT_OF_RANGE`. That includes a step that keeps the report, because the step's frame shows only the wider one.

## Not covered

A step [within the jitter](signals-win-strict-races.md) lowers no stamp and refuses no order, so a later order can leave a narrowed report by up to that step. Refusing there would hit every noisy clock that signals small steps.
The step's frame carries only the wider report, so a refusal that is limited to repairs needs that frame to wait for the next probe, or a second report in the protocol. Neither was built.

On real processes of an overloaded host, with 50 repairs in 10 s, one run inverted 7 pairs by up to 233 µs, and three others none. Those pairs were not traced.

**Tests.** In `ClockStepTest`, from the client to the feed: `strictModeKeepsNarrowedReportAfterRepair` and `strictModeRefusesOrdersThatRepairWouldRaiseBeyondReport`. An expected failure in `BurstOrderingTest` shows the step within the jitter.
