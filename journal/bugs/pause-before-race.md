# A busy, noisy gateway gains by a short pause before a race

**Open.** Found by a model, in a simulation of [the rule for bursts](../bursts.md).

**Symptom.** A gateway sends three orders per deviation of its jitter, and none for one or two deviations before each race. It wins 34 to 48% of six-way ties, and up to 62% at ten orders per deviation.
It must know the race's time to within about a deviation.

**Cause.** Its model entry compensates the delay that earlier orders cause. The pause removes that delay, and is too short to tell from one late stamp.

**Attempts.** A shorter threshold for a pause left 30 to 34% where 34 to 39% were, and took a seventh of a steady gateway's wins. Without the compensation, a steady gateway would lose nearly all.

**Test.** An expected failure in `BurstRaceTest`.
