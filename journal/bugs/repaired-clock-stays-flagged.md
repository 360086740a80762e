# A clock that was repaired between sessions stayed flagged

**Found** by an independent model tester of the clocks.

**Symptom.** A gateway on an uneven path was flagged at 500 µs slow, logged off and set its clock right. It then stayed flagged, and was placed 1 ms late.

**Cause.** The inherited error never expired, and an asymmetry of the same sign confirmed it.

**Fix.** The [history](logons-clear-clock-flag.md) has the path's asymmetry, so the new baseline shows how far the clock has
moved between the sessions. A change of the half round trip explains as much of that movement, so a slowed downlink does not pass for a repair.

**Failed attempt.** The tolerance for a repair first included the market offset's uncertainty. An independent model tester of the fix showed that peers' reports of 500 µs
then cleared a clock that was still 400 µs slow. It is now the error that is never flagged, and up to twice that where market time is uncertain.

**A new path.** If the half round trip also changes by about the error or more, both a repair and the old error fit the probes. Without peers at the new
distance, the correction is the one that gives no lead: a slow clock keeps it, and a fast one loses it. Keeping both, as the fix first did, gave a right
clock on a distant standby host a lasting lead of 1 ms, which the same tester showed. A fast clock then also lost its flag. It now keeps the flag and the
wide bound while its offset is nearer to the old error than to a repair.

**What remains.** An error of x on an even path and a right clock behind a downlink that is 2x longer than its uplink give the same probes. A clock that is repaired
and moves to such a path at the same time therefore stays flagged.

**Tests.** `ClockHistoryTest.clockThatIsRepairedBetweenSessionsRecovers` and `fastClockOnLongerPathKeepsItsFlag`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
