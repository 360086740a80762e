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

**Open.**

- A clock summary does not contain the proof. After a logon under jitter, the flag can end until a bracket is narrow again.
- The fit still ignores the proof. If it takes the baseline for asymmetry, a repair looks like a new error, as in
  [a related bug](bug-step-lost-in-new-baseline.md). With and without the fix, 124 of those 1,200 clocks were flagged 8 s after their repair.
- **A regression:** if a growing uplink delay cancels the repair in the measured offset, the flag and correction stay until the next logon. That clock is late, while
  the unfixed one won races, so the fix stays. An independent model tester of the fix found this and the next case.
- The proof is lost after 1 s without a reported bound, or when the downlink becomes longer, which counts as a repair. No fix was tried.
- A fast clock, which gains no lead, has no retained proof.

**Tests.** `SlowBaselineTest`. [The filter](clock-filter.md) replaced `SlowBaseline`. `flagSurvivesLogonUnderSharedJitter` and `repairThatUplinkDelayCancelsEndsFlag` remain expected failures; the other tests pass.
