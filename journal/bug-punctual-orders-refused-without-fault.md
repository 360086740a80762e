# Orders are refused as late without a fault

## How it showed

Found in the project's own benchmark runs: 0.1 to 3.9% of honest clients' orders. In one run the leader also excluded a
healthy ingress and evicted its 299 gateways, just after ten gateways had paused.

## Cause

A client that its host stalls for longer than the window [misses that window](client-bursts.md). The cause of the
exclusion is not known.

## Fix

None yet: this bug is open. It needs a trace of the leader's measurements in a run that shows the exclusion.

## Test

None. The simulation's hosts stall only when a test pauses them, and refusing the orders of a paused client is correct.
The exclusion was seen once, and has not been reproduced.
