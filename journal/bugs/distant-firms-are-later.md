# Honest distant firms reliably receive batches later

Found by a model's review of the release design, and in the investigation of bug-replay-starves-under-compensation.md.

## Fixed: compensation was limited to the batch interval

**Cause.** A relay worker sent one batch's keys at a time, so a distant firm's key could not leave before the previous batch's send
window had ended. With a pinned delay of 900 µs and a batch every 500 µs, it received every second batch 845 µs later.

**Fix.** A worker keeps the plans of all overlapping batches, and sends their keys in the order of their times.

The first fix kept only 16 plans, which is 8 ms of batches, although `max_path_compensation` can be 50 ms. With a pinned delay of 40 ms, the 18th batch was 39.7 ms late.
That limit came from a fixed ring of the ciphertexts that await their keys, which is now a queue. The largest lead bounds both.

**Cost.** A ciphertext may now be sent in a gap between one batch's keys, if the whole round fits.

**Test.** `SustainedReleaseTest.compensatesPathThatExceedsBatchInterval`, which now checks every batch instead of the last, and `compensatesPathThatSpansManyBatches`.

## A limit in principle: measured compensation is limited to the zone's median

A firm 900 µs away, beside two near ones, is 880 µs later, until the operator pins its delay or gives it a zone of three such firms.

**No measurement can fix this.** Take a firm 25 µs away that runs the stock client behind a queue, which holds every packet for
875 µs in each direction, and that reads the keys as they enter the queue. The relay sees the same packets at the same times as
from the honest distant firm, with any clock reading and at any protocol layer. It must therefore send to both at the same time,
and whatever it gives back to the honest firm is a lead for this one. A round trip only bounds a distance from above. The evidence must
come from outside, which is what zones and pinned delays are; see zone-compensation.md.

**Attempt.** Compensating every measured delay up to `max_path_compensation` makes the distant firm's test pass. A near firm that inflates its round trip
then has each key up to 880 µs before the others, exactly what the honest firm lost. That turns a disadvantage which the operator can remove into a lead which any firm can take.

**Test.** `SustainedReleaseTest.firmBeyondMedianDelayIsLaterByAtMostItsExcessUntilItIsPinned` checks [the bound](../../docs/concepts/limits.md#a-distant-firm), and
`EarlyKnowledgeTest.inflatedRoundTripGainsNothingAndIsReported` shows the promise that takes precedence.

`SustainedReleaseTest.firmBeyondMedianDelayIsNotLaterWithoutPin` is an expected failure.
