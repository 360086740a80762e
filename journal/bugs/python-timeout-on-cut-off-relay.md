# `read_feed` ignored its timeout on relays without a leader

## Symptom

Found by an independent model tester of the fixed clients. With all replicas dead, `read_feed(timeout_s=3)` was still
waiting after 20 s.

## Cause

It checked the deadline only after a failed connection.

## Fix

It also checks it at each heartbeat that does not confirm the live end.

## Cost

None.

## Test

`test_times_out_if_no_relay_confirms_live_end` in `python/tests/test_relay_changes.py`
