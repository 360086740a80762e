# The election of a replica that had been suspended moved market time back

Fixed. Found by an independent model tester of the core, on real processes.

**Symptom.** A follower's host was suspended with both clocks for 2.3 s, and the leader was killed 0.5 to 0.7 s after it resumed. That follower was elected, and market time moved back by 158 to 347 ms on all nodes for good, after four of five kills.
One run refused 28,228 honest orders as `CLOCK_OUT_OF_RANGE`.

**Cause.** The follower's time links had reconnected, so their new offsets passed for reboots, and it kept its slow time. As the leader, it stepped forward to the logged horizon, which was in the past.
Only replicas that had made the latest such step could be the reference, and every node followed that step, in either direction.

**Fix.** A logged time is only a lower bound. A minority's step now yields to the replicas that are ahead of it, and a node follows a step only forward.
A majority's step still stands, so that one returning replica with a fast clock cannot outvote it.

The follower also [gives up its time when its links reconnect](only-running-host-sets-market-time.md). That alone was not enough: the test still failed if the links to ingresses and relays settled before the link to the other replica.
In the tester's script on real processes, every node then stayed within 0.21 ms of UTC across four kills.

**Tests.** In `TimeSynchronizerTest`, `electionOfReplicaThatWasSuspendedDoesNotMoveMarketTimeBack` failed first in those three cases. `replicaThatMissedStepToLoggedTimeAndIsAheadDoesNotOutvoteMajority` guards the exception.
