# Going out of range removed a penalty

**Found** by an independent model tester of the clocks.

**Symptom.** A flagged backdater let its reported bound alternate around `max_window`. Half of its orders had no penalty, and all of those won their race.

**Cause.** The model read the status, which hides a flag while the clock is out of range. The return to range is reported up to 250 ms later.

**Fix.** Flags, shape and penalty follow the underlying status.

**Test.** `ClockPenaltyTest.boundBeyondWindowKeepsFlagsAndPenalty`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
