# The Python gateway confirmed outcomes that the application did not have

## Symptom

Found by an independent model tester of order entry. An application journaled each outcome in a done callback and was
killed. Two or three logged orders had an outcome in neither client.

## Cause

The gateway confirmed an outcome when it resolved the future, which only schedules the callbacks. It also confirmed the
outcome of a cancelled future, and one whose callback raised.

## Fix

The confirmation follows eight iterations of the event loop later: one for the callbacks, and the others for `gather`,
`wait_for` and the like. The outcome of a cancelled future goes to `on_missed_outcome`, and a callback that raises stops
the gateway. Confirming only once `result()` is called was rejected: a program may hold its futures for longer than the
5 s in which the ingress requires a confirmation.

A second independent model tester then lost 9 of 600 outcomes under `asyncio.timeout`: the task was cancelled after its
future was resolved, but before it resumed. Cancelling a future with an unread outcome now also reports that as missed.

## Cost

Eight iterations of the event loop for each message with outcomes.

## Test

`python/tests/test_confirmation.py`
