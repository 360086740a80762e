# Baskets with equal stamps stalled the market

## How it showed

Found by an independent model tester of firms' input. One firm sent two baskets a second, each of 200,000 orders with
one stamp. Another firm waited up to 22 s for an outcome.

## Cause

For each batch, `PendingTimes` shrank the span to 1 ns in many steps, each a pass over all pending orders, and then took
only 1,024 of the equal keys. It took them in arrival order, so a tie that exceeded one batch favoured the gateway that
arrived first.

## Fix

The estimate of the span has three attempts, on at most 131,072 times. If it cannot fill a quarter of a batch, the times
move once into a sorted queue for each gateway, and stay there until one batch's worth remains. A batch then costs in proportion
to its own size.

A batch ends between two keys if it can. A tie that alone exceeds a batch is taken in the order of the tie hash, and all
of its batches publish the same seed, so each gateway still has one draw. Those batches hold no other key, so the
published seed decides nothing that is still open.

## Cost

A backlog of long payloads or of more than 131,072 orders uses the queues, which allocate as they grow.
The first version used heaps, which [slowed every recovery](slow-backlog-selection.md).

## Test

`LargeBasketTest`. Before the fix, 65,536 equal keys took 49 batches instead of 4, and a split tie was not in hash
order.
