# A quietly drifting clock is misordered until it is flagged

**Open.** Found in benchmark runs; see [offset estimation](offset-estimation.md) and [flags in backlogs](flags-in-backlogs.md).

**Symptom.** A clock that drifts beyond its report keeps its narrow bound until the flag, which took up to 4.6 s. In a backlog its penalty lags further.

**Cause.** A shift must exceed the path's noise before it counts, and errors under 90 µs are never flagged. The test shows this part, not the lag of the penalty.

**Test.** `KnownClockIssuesTest.quietDriftStaysWithinDeclaredBounds`, an expected failure.
