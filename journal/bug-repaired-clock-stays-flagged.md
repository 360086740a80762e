# A clock that was repaired between sessions stayed flagged

**Found** by an independent model tester of the clocks.

**Symptom.** A gateway on an uneven path was flagged at 500 µs slow, logged off and set its clock right. It then stayed flagged, and was placed 1 ms late.

**Cause.** The inherited error never expired, and an asymmetry of the same sign confirmed it.

**Fix.** The [history](bug-logons-clear-clock-flag.md) has the path's asymmetry, so the new baseline shows how far the clock has
moved between the sessions. A change of the half round trip explains as much of that movement, so a slowed downlink does not pass for a repair.

**Failed attempt.** The tolerance for a repair first included the market offset's uncertainty. An independent model tester of the fix showed that peers' reports of 500 µs
then cleared a clock that was still 400 µs slow. It is now the error that is never flagged, and up to twice that where market time is uncertain.

**What remains.** If the clock is repaired and the half round trip also changes by about the error or more, both explanations fit the
probes. Without peers at the new distance, the service takes the one that gives no lead: a slow clock stays flagged, and a fast one counts as repaired.
Keeping both, as the fix first did, gave a right clock on a distant standby host a lasting lead of 1 ms, which the same tester showed.

**Test.** `ClockHistoryTest.clockThatIsRepairedBetweenSessionsRecovers`.

**Still open.** A clock that is still fast counts as repaired if its new path can explain the error.
`ClockHistoryTest.fastClockOnLongerPathKeepsItsFlag` is expected to fail.
