# Open: with one host down, a jump on a second host stops the market

Found by an independent model tester, on real processes.

**Symptom.** Each of three hosts runs a replica, an ingress and a relay. One host is down, and both clocks of a second jump by 300 ms or pause for 1 s. All six live nodes lose market time, in three of three runs, and the replicas log "Market time does not start".
The cluster was ready 9 s after the third host's restart, and refused no order. In a further run it refused 64 of 4,026. Repairing the wall clock also ends the stop.

**Cause.** Each node sees a jump against three of its five peers, and takes it as its own. The two replicas then disagree, so [neither resumes its time](surviving-replica-sets-market-time.md).
Before that rule, either replica could resume. Market time was right after two of four jumps. After the other two, nearly every order was refused as `CLOCK_OUT_OF_RANGE`, and 843 of 1,855 with the third host back.

**A failed attempt.** If a majority of the replicas was running at the jump, the one with the earlier time resumed it. In virtual time, market time was right after four of four forward jumps, of 20 ms to 2 s.
But a pause of one host changes the link's offset as a forward jump of the other does, so the rule selects a paused host. It also moved market time by 3 s in `suspensionOfOnlyRunningReplicaDoesNotMoveMarketTime`.

**Not tried.** A host whose clock jumps forward has a gap between its own updates, and the peer of a paused host has none. That could tell the two cases apart.

**Tests.** `TimeSynchronizerTest.jumpOfOneOfTwoRunningHostsDoesNotStopMarketTime`, an expected failure. `jumpOfOneOfTwoRunningHostsDoesNotMoveMarketTime` checks the time after the third host's return.
