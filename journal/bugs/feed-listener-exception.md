# A checked exception from a feed listener skipped its batch

## Symptom

Found by an independent model tester of the feed. A listener threw an undeclared `IOException`, as Kotlin code does on a
failed write. The client reconnected and continued with the next batch, without `onError`.

## Cause

The client caught only `RuntimeException`, after its position had advanced, and the transport took the `IOException` for
a socket error. `onStateChanged` was not guarded at all.

## Fix

Any `Throwable` from `onBatch` or `onStateChanged` ends the feed with `LISTENER_FAILED`. An `Error` then propagates,
because it may concern the other clients of the thread. `onError` is called even if the callback for `CLOSED` throws.

## Cost

An exception from `onStateChanged` now ends the feed.

## Test

`FeedListenerFailureTest`
