# A clock that was slow from its logon won races while flagged

**Found** by an independent model tester of the clients' record.

**Symptom.** A clock was 500 µs slow from its logon and reported 20 µs. It won every race in the first 2.5 s of its flag. Under a shared delay of
0 to 600 µs it later lost its correction and at times its flag, and won 142 of 142 flagged races with a penalty of 3 µs.

**Cause.** Only the current causal bracket refuted the report, so 1 s of wide brackets ended the flag. The fit does not use the bracket, and could
attribute the baseline to path asymmetry. The penalty follows from the estimate's deviation, which the refuted report still limited.

**Fix.** `SlowBaseline` retains the narrowest proof as a margin above the error that a symmetric path implies. The flag stays while that sum is
outside the report. If it also excludes the estimate, the correction is that error, with a deviation of at least half the margin.

**Failed attempt.** The first version measured a repair by the tracked shift alone. Under jitter, part of a slew can count as a route change, and 3 of 1,200
simulated repairs newly stayed flagged. That movement now counts too, and a bracket that contradicts the proof discards it. All 1,200 then ended with
the same status and correction as before the fix.

**Cost.** On a path with a longer uplink, such a clock is corrected late by the path's asymmetry.

**After [the filter](../clock-filter.md),** which replaced `SlowBaseline`, two cases remained.

- A logon under jitter lost the correction and the flag. The new baseline had a standing queue, so the fit took the error for that longer path's asymmetry.
  A session now keeps a carried error of over 150 µs while its path is longer than the one that measured it, and its baseline is nearer to that error than to 0.
  In 60 random markets, the clock was over 100 µs wrong within 4 s of its logon in 30 before, and in 2 after. A repair between the sessions ended right in all 60, before and after.
- A slewed repair that a growing uplink cancels has the probes of an unrepaired clock on a longer route. Raw time separates them. Without it, this is a
  [limit](../../docs/concepts/limits.md#a-wrong-clock-or-an-uneven-path).

**Tests.** `SlowBaselineTest`, and `ClockLimitTest.errorAfterRepairBehindLongerRouteIsAtMostTheRepair`.
