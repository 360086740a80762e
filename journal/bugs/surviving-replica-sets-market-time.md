# A jump of the only running replica's clock moved market time

Fixed. Found by an independent model tester, on real processes.

**Symptom.** Two of three replicas were down, and the clocks of the third jumped by 300 ms or 600 s. When the two restarted, market time moved by the jump for good, in two of four tries.
Right clocks were refused as `CLOCK_OUT_OF_RANGE`, and `time` events repeated. A suspension of that host for 15 s moved market time back by as much.

**Cause.** The replica had detected its jump, and lost market time. It resumed its own time as soon as it tracked a majority of the replicas, whatever their clocks showed. The restarted ones followed it, and together they outvoted the ingresses and relays.

**Fix.** A replica resumes its own time only if a majority of the replicas agrees with it. Otherwise market time starts as after a restart of all replicas: from the running nodes, or else from the hosts' median clock.
A replica whose clock must stand still after a forward jump does not start it, and tells the others not to wait for it.

In the tester's script on real processes, market time then stayed within 0.2 ms of UTC across three jumps of 300 ms and one of 600 s. The replica that was 600 s ahead stayed without market time.

**Cost.** If no running node has market time, and only two replicas run, whose hosts' clocks disagree, market time waits for the third. In the default layout, [one jump with a host down causes that](jump-with-host-down-stops-market.md).

A replica [with no live peer on another host](only-running-host-sets-market-time.md) can detect its jump only when one returns.

**Test.** In `TimeSynchronizerTest`: `jumpOfOnlyRunningReplicaDoesNotMoveMarketTime` and `suspensionOfOnlyRunningReplicaDoesNotMoveMarketTime`.
