# `read_feed` timed out without a connection attempt

## Symptom

Found by an independent model tester of the clients. After a pause of 33 s of its own process, it raised "no relay for
30 s" beside a healthy relay.

## Cause

The timeout counted from the last message.

## Fix

It counts from the first failure after the last batch or confirmed live end.

## Cost

None.

## Test

`test_reconnects_after_pause_longer_than_timeout` in `python/tests/test_relay_changes.py`
