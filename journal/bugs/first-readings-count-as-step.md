# The jitter of a clock's first readings counted as a step

Fixed. Found by an independent model tester with `bilbrook simulate`, also in 0.4.0. Its script for real processes did not show it.

**Symptom.** In `cycles.toml` with seed 23, right clocks stayed 22 to 28 µs miscorrected, and pairs were inverted beyond true reported bounds. Declared bounds held.

**Cause.** The tracked offset follows the first readings with a gain near 1. `OffsetEstimator` took each change of over 20 µs for a step, for 344 of 600 gateways. A step is corrected in full, and the opposite baseline only in part.

**Fix.** `StepSum` keeps the unsignalled changes of the first 64 probes apart, and counts their sum only if it exceeds twice the jitter's extent. A real step in the first readings inflates that extent, and the tracked offset
then follows it gradually, so `PreStepOffset` recovers it from the transits.

| Rule for early changes | Inverted pairs in 8 s of `cycles.toml`, seeds 23, 7 and 8 | Real early steps |
|---|---|---|
| All count, as before | 17, 3, 0 | Kept |
| None counts in 16 or 64 probes | 0, 0, 0 | Lost |
| The sum counts above one extent, 16 probes | 0, 0, 9 | Some lost |
| The same, 64 probes | 99 and 3 false flags at seed 23; not traced | Some lost |
| Above two extents, 64 probes | 0, 0, 0 | Up to 300 µs lost in probes 3 to 9 |
| **The same, with recovery from the transits** | 0, 0, 0 | See the cost |

The rule was chosen on these seeds. In the whole scenario with seed 23, inverted pairs fell from 54 to 0. Over 200 right clocks with jitter of 15, 30 and 50 µs, the root mean square of the false shift fell from 18, 36 and 53 µs to 0.7, 1.2 and 9 µs.
The accuracy of `degrade.toml` is unchanged. That of `peak.toml` changed by -0.03 to +0.01 points in six seeds, five of them shortened to 15 s.

The fix was reverted for a time, because it changed the timeline of [marginal overload tests](overload-tests-are-marginal.md).

**Cost.** An unsignalled step of 50 µs at the 6th or 9th probe now counts as an error that the clock had at its logon. Before, half of it counted as a step.

**Not covered.** With 50 µs of jitter, 24 of those 200 clocks still have a shift of over 15 µs, against 160 before. In the four that were inspected, it was no counted step.
[Skewed clocks](skewed-clocks-win-races.md) still win too many races.

**Test.** `FirstReadingsTest`.
