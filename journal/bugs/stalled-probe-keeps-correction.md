# A stalled probe's correction was kept outside the causal bracket

Fixed. Found by a model that traced [the soak's collapse](soak-collapses.md).

**Symptom.** After a stall of its gateway, a clock with an error of 11 µs and a true report of 38 µs was corrected by 213 µs for at least 87 ms. Pairs were inverted beyond true reports. Declared bounds held.

**Cause.** Simulation gives the same symptom, 201 µs for 100 ms, from three steps. The real run kept no probes, so that is no proof.

1. The filter takes a brief change of the path's asymmetry for a rate, and the slew extrapolated that rate over the whole stall.
2. Both transits of the stalled probe are slow, so its bracket excludes nothing.
3. The next probe excludes the filter's offset, which counts as a possible jump of market time. The previous correction was then held for two blocks, whatever its source.

Two searches of 200 and 300 seeds with random stalls missed it, because their last echo before a stall was fast. They found another case: an estimate outside a stalled probe's bracket fell back to the bracket's middle, 167 µs from the true error.

**Fix.**

- Between two blocks, the slew moves at most 7.5 µs further than the host's own clocks confirm. Allowing nothing further raised a drifting clock's win ratio to 1.45 in `WinRatioTest`. Without raw time, the filter's rate still counts for about two blocks.
- `ConfirmedError` follows the correction only to within the bracket's excess over the usual delay. It replaces the middle of a widened bracket, and it is the correction that a suspected jump holds.
- A step applies also while the correction is held. It was ignored for up to 100 ms.

A first version extrapolated for two blocks also with raw time, and held any previous correction that the bracket allowed. A soak of 20 minutes before both had a correction of 54 µs, inside the bracket, which that version might have kept.

Probes were then recorded from 200 gateways whose process was stopped 130 times, for 20 to 220 ms. In their replay, one of 1.4 million corrections was over 100 µs beyond its report before the fix, and none over 2 µs after it.

**Cost.** A slew that raw time does not show is followed up to 50 ms later.

**Test.** `StalledProbeTest`. Nine of its first ten cases failed before; the other guards a slew that raw time shows. One more failed with the first version. None tells the two rules for holding apart.
