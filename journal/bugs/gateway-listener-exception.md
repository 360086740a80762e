# An outcome was confirmed although the listener threw

## Symptom

Found by an independent model tester of order entry. It was a lead from reading, which the test below reproduced: one
failed journal write lost that outcome.

## Cause

The client advanced its position before it called the listener. The transport took the exception for a failed
connection, and the next session confirmed the outcome.

## Fix

The position advances after the call. Any `Throwable` from any listener method closes the client, so its successor
receives the outcome. Delivering it again to the same listener was rejected, because a permanent failure would loop.

A client in a final state also kept a deadline in the past, so its thread never slept. It now has none due.

## Cost

A listener that throws now stops its client.

## Test

`OutcomeConfirmationTest`
