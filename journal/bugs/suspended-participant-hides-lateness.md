# A suspension of a participant's host left late deliveries unmarked

Fixed in part. Found by an independent model tester of the clients, on real processes.

**Symptom.** The host's monotonic clocks stood still for 0.8 s, as in a suspension on Linux. In two runs of 30 suspensions, `tail` printed 76 and 68 batches 0.8 s late without the mark. With the same stops and running clocks, it printed none.

**Cause.** The client bounds market time on its raw monotonic clock. The keys that were queued at the suspension fitted the old upper bound, until a later one refuted it.

**Fix.** Both clients add a forward step of the wall clock to that bound, until a later probe is answered. Python first read `CLOCK_BOOTTIME`, which no step changes. A second model tester then got 18 unmarked batches in 15 pauses that stopped that clock too, as the restore of a container does.

**Cost.** A real step of over `spread_target` marks the deliveries of up to 100 ms and a round trip. Each batch takes two or three further clock reads.

Discarding the bound at every step would have marked deliveries for steps of 20 µs too.

**Open.** A paused virtual machine whose wall clock stands still too shows nothing until the first fresh message. Python cannot separate a step from a slew outside Linux, and does not look for one there. A `ClockSource` of the firm's own must count its steps.

**Tests.** `RelayClockTest.marksQueuedBatchesAfterSuspension` and `test_marks_queued_batches_after_suspension` failed first. `RelayClockTest.marksQueuedBatchesAfterPauseOfEveryClock` is an expected failure.
