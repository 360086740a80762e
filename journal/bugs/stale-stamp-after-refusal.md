# A stale stamp after a refused order moved an earlier order

## How it showed

Found by an independent model tester of the cluster under faults. An order got a time 4.6 ms early, with a declared
bound of 23 µs.

## Cause

A refused order splits a frame into runs. A stamp that lies before an earlier order's was raised only within its own
run, so the leader handed its early time to the order before the refusal.

## Fix

Each accepted run sets a floor for the rest of its frame, as a frame without a watermark does for later frames.

## Cost

None.

## Test

`LateOrderTest.raisesStaleStampThatFollowsRefusedOrderInFrame`.
