# Good clocks can be flagged and penalized

**Open.** Found in benchmark runs and in simulation; see [offset estimation](offset-estimation.md) and [market time](market-time.md).

**Symptom.** A right clock is flagged when its peers drift together, when it is a worker's only firm, or on a busy host.

**Cause.** A shift is measured against the median of the worker's firms, or against market time if there are no others. The test shows the first case.

**Test.** `KnownClockIssuesTest.goodClockIsNotFlaggedWhenPeersDriftTogether`, an expected failure.
