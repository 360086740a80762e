# The Python clients took their own pause for silence

## Symptom

Found by an independent model tester of order entry. After blocking code of 1.5 times `silence_timeout`, 21 of 30
flushed orders were refused, and the running client got session ends.

## Cause

The timeout expired in the same iteration of the event loop that read the waiting messages, and the connection was
aborted.

## Fix

A timeout is eight consecutive checks without progress, so a pause counts as one at most. This applies to connects and
reads of both clients.

## Cost

None measured.

## Test

`test_pause_of_event_loop_is_not_silence` in `python/tests/test_timeouts.py`
