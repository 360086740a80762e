# A busy, noisy gateway gained by a short pause before a race

Found by a model, in a simulation of [the rule for bursts](../bursts.md).

**Symptom.** A gateway sends three orders per deviation of its jitter, and none for one or two deviations before each race. It wins 34 to 48% of six-way ties, and up to 62% at fifty orders per deviation.
It must know the race's time to within about a deviation.

**Cause.** Its model entry compensates the delay that earlier orders cause. The pause removes that delay, and is too short to tell from one late stamp.

**Attempts.** A shorter threshold for a pause left 30 to 34% where 34 to 39% were, and took a seventh of a steady gateway's wins. Without the compensation, a steady gateway would lose nearly all.

A threshold of one deviation plus two mean intervals, [used next](../bursts.md#dense-traffic-and-the-threshold-for-a-pause), lowered the largest share at twenty orders per deviation from 69 to 56%. One of 0.6 deviations
lowered it to 46%, but left steady traffic 7 to 9%.

The earlier stamps, and an own stamp that is early by the pause's length, are those of a steady gateway whose racing order occurs at the start of the pause. Only later stamps tell the two apart.

**Fix.** The leader now [averages a dense gateway's stamps with later ones](../dense-traffic.md), and its penalty is that of an isolated order. From 50 µs of jitter, the best pause wins 25%, and 27% if a burst follows.

**Test.** `BurstRaceTest.busyGatewayWinsLimitedShareAfterShortPause`, whose first case was an expected failure. `IsotonicTimesTest` and `AveragedTimesTest` test the rule and its bounds.
