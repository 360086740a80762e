# A Python participant delivered early under `trusted_hold`

## Symptom

Found by an independent model tester of the clients. With a path delay of 4 ms it was first in 88 to 100% of the
batches, over 3 ms before the release time.

## Cause

It ended the hold on the upper bound of market time, which is ahead by the uplink delay, and did not hold before its
first probe was echoed.

## Fix

It uses the lower bound and the key's path compensation, as the Java client does.

## Cost

None.

## Test

`test_holds_batch_until_release_time` in `python/tests/test_relay_changes.py`
