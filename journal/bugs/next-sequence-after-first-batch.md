# `getNextSequence()` was 0 after the first batch failed

## Symptom

Found by an independent model tester of the feed. A client that started at the live end, and whose listener threw in its
first call, reported 0. A restart from 0 means the live end, and skipped records.

## Cause

The number was set only after a successful call.

## Fix

The client replaces 0 by the batch's first sequence number before it calls the listener.

## Cost

None.

## Test

`FeedListenerFailureTest.reportsStartOfFirstBatchAfterStartAtLiveEnd`
