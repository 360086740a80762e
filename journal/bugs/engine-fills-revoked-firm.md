# The example engine filled orders of a revoked firm

## Symptom

Found by an independent model tester of the feed. 9 and 17 bids that an ingress had accepted followed the `revoke` event, stayed in the book and were filled.

## Cause

The engine cancelled once, at the event.

## Fix

It ignores a gateway from a revocation, or a suspension without cancels, until an event permits it again. That changes the results of such a log, and the engine
skips published results by their count. So it now compares each one that it skips, and exits at a difference.

## Cost

The engine cannot continue a log in which the old rule has published a result for such an order.

## Test

`MarketTest.ignoresOrdersWhileFirmCannotCancel` and `ExampleEngineTest`
