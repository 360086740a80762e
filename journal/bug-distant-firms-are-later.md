# Honest distant firms reliably receive batches later (open)

Found by a model's review of the release design, and in the investigation of bug-replay-starves-under-compensation.md.

There are two causes, and no fix has been tried.

1. Compensation is capped at the median delay of the firm's zone, or of the market, so that a firm gains little by inflating
   its round trip (zone-compensation.md). A firm 900 µs away, beside two near ones, is 880 µs later.
2. A relay worker sends one batch's keys at a time. A distant firm's key therefore cannot leave before the previous batch's
   send window has ended, and the effective compensation is at most the batch interval, even with a pinned delay.

**Tests.** `SustainedReleaseTest.compensatesFirmBeyondMedianDelay` and `compensatesPathThatExceedsBatchInterval` are expected to fail.
