# The Python gateway reported bounds that did not cover a clock step

## Symptom

Found by a model that compared the clients. The Python gateway lacked both rules of [declared
bounds](../declared-bounds.md) for steps that no probe shows, and for a step between stamping and resending.

## Cause

It looked for steps only in probes, and each connection counted them from 0.

## Fix

One clock counts the steps in every stamp and probe of a gateway. A frame reports a bound of one hour, and is refused,
if the step count of one of its orders is neither that of its probe nor that of the session's previous probe.

## Cost

Two readings of the monotonic clock for each order.

## Test

`python/tests/test_clock_steps.py`
