# A Python gateway that was entered again lost outcomes

## Symptom

Found by an independent model tester of the fixed clients. After a failed callback, the same `Gateway` object skipped
the unconfirmed outcomes. After an exit with an unsent order, its next future never resolved.

## Cause

It logged on as the earlier client, whose orders it had discarded.

## Fix

Each entry is a new client.

## Cost

None.

## Test

`test_logs_on_as_new_client_when_entered_again` in `python/tests/test_confirmation.py`
