# A batch beyond the release thread's queue silently lost its key

## How it showed

Found by a model's review of the design. Once 64 MiB of batches waited for the leader's release thread, which is 0.9 s at the peak rate, further batches were
committed but never encrypted or sent. Every relay then had to fetch them from the log, late, and no counter or log line said why.

Beyond eight waiting events, each batch also allocated its whole length: 5.8 MB in the test's stall of 50 batches.

## Cause

The queue's bound dropped the batch instead of stopping its producer. Commits and batches shared eight spare events.

## Fix

The leader proposes nothing while the queue is full. No acknowledgement is lost by that, because none leaves before the release thread has taken its batch.
The batches' buffers have a pool of their own, which is bounded in bytes.

## Test

`StalledReleaseThreadTest` and `SequencerTest.proposesNothingWhileDistributorIsFull`.
