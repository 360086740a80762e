# A cancelled Python logon fenced its successor

## Symptom

Found by an independent model tester of order entry. A `Gateway` was entered under `asyncio.timeout` while the ingresses
were paused. It logged on after the timeout, and fenced the next client.

## Cause

`__aenter__` did not cancel its connector task when it was cancelled itself.

## Fix

Any exception in `__aenter__` closes the gateway.

## Cost

None.

## Test

`test_cancelled_logon_leaves_no_task_or_connection` in `python/tests/test_confirmation.py`
