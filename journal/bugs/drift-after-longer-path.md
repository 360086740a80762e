# A drift after a path became longer was never flagged

Found by an independent model tester of [the fix for good clocks](good-clocks-leave-reported-bounds.md), which caused it. No release had it.

**Symptom.** A gateway's path grew by 0.3 or 1 ms, at a logon or within a session. Its clock then slewed to 400 µs slow, stayed `HEALTHY`, and won nearly every race.

**Cause.** On a busy host the longer path counted as a queue for a minute or more, and a movement in that time was never proven.

**Fix.** A delay that lasts 1.6 s is the path's, as it is for the filter. Its floor is uncertain by four times its scatter. The session's shortest path is
kept apart, and overrules the current one whenever it returns.

**Failed attempt.** Without that uncertainty, 40 of 100 simulated overloaded markets again moved a good clock beyond its report.

**What remains.** A movement within the first 1.6 s of a lasting longer path looks like that path's asymmetry, as it did before.

**Tests.** `GoodClockTest.flagsDriftSoonAfterPathBecomesLonger` and `followsDriftOnLongerPathOnceFirstPathReturns`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
