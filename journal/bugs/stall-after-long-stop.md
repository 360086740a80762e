# Nothing was sequenced for minutes after a long full stop

## How it showed

Found by an independent model tester of the cluster under faults. If an order arrived before every ingress had
reconnected, nothing was sequenced for about 4 s for each hour of the stop, while all nodes were ready.

## Cause

While orders were pending, the horizon advanced by at most one batch's span of 1.07 s in each duty cycle, also through
time without any order.

## Fix

When the target is more than one span ahead, the horizon first moves to the lowest pending key.

## Cost

One more pass over the unsorted times for each batch, while the horizon is over 1.07 s behind its target.

## Test

`SequencerTest.sequencesFirstOrderAtOnceAfterStopOfThreeDays`.
