# A replay omitted events that retention had deleted

## Symptom

Found by an independent model tester of the feed. `tail --from N --events` exited with 0 without a `revoke` event between records N - 1 and N.

## Cause

If record N - 1 was deleted, the replica started at its first batch, although batches of events may have been deleted too.

## Fix

That start is `BEFORE_START`, unless the log still has batch 1.

## Cost

A start with events at the first retained record also fails if no event was deleted, which the log cannot show. The error names the next record.

## Test

`ExpiredHistoryTest.startsWithEventsOnlyAfterRetainedRecord`
