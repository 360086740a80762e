# Open: with one host down, a jump on a second host stops the market

Found by an independent model tester, on real processes.

**Symptom.** Each of three hosts runs a replica, an ingress and a relay. One host is down, and both clocks of a second jump by 300 ms or pause for 1 s. All six live nodes lose market time, in three of three runs, and the replicas log "Market time does not start".
The cluster was ready 9 s after the third host's restart, and refused no order. In a further run it refused 64 of 4,026. Repairing the wall clock also ends the stop.

**Cause.** Each node sees a jump against three of its five peers, and takes it as its own. The two replicas then disagree, so [neither resumes its time](surviving-replica-sets-market-time.md).
Before that rule, either replica could resume. Market time was right after two of four jumps. After the other two, nearly every order was refused as `CLOCK_OUT_OF_RANGE`, and 843 of 1,855 with the third host back.

**A failed attempt.** If a majority of the replicas was running at the jump, the one with the earlier time resumed it. In virtual time, market time was right after four of four forward jumps, of 20 ms to 2 s.
But a pause of one host changes the link's offset as a forward jump of the other does, so the rule selects a paused host. It also moved market time by 3 s in `suspensionOfOnlyRunningReplicaDoesNotMoveMarketTime`.

**A second failed attempt.** A host whose clock jumps forward has a gap between its own probes, and the peer of a suspended host has none. So the end with the gap took the jump as its own, and the expected failure passed.
But a stall leaves the same gap. If one host is suspended for 300 ms while the other's processes stall, as two virtual machines on one hypervisor can, the rule selected the wrong clock. Market time moved by 300 ms, in two of two simulated cases.

| One execution | The other |
|---|---|
| Both clocks of host A jump forward by x. Market time is B's | A's processes stall for x with right clocks, while B is suspended with its clocks. Market time is A's |

Each has one wrong host clock, and every node reads the same times in both. No rule on the nodes' clocks can serve both, so the service waits for the third host. An independent model tester accepted this argument, but not for a suspension of under 40 ms, since that threshold is a choice.

**Fix for a suspension.** The absence of a gap is proof. If the link's offset changes by over 40 ms more than the gaps of the end that has gained, that end has not jumped, and the other was suspended.
Both ends see those gaps, in the probes' send times, so the protocol is unchanged. Only the suspended host loses market time, and it then follows the other.
In the tester's script on real processes, the market traded after each of three suspensions of 1 s, refused none of 2,858 orders, and every node was within 16 µs of UTC.

**A wrong answer that the new tests found.** If the faulty host ran three nodes and the other only two, it outvoted the right clock. Market time moved by the whole jump or suspension, of 20 ms to 1 s.
Now a host that no other host confirms outvotes nobody, unless it runs a majority of the replicas. The cost is that a jump of the host with fewer nodes stops the market too.

**Open.** A forward jump still stops the market, as does a suspension of under 40 ms or during a stall of the other host.

**Tests.** In `TimeSynchronizerTest`, `suspensionOfOneOfTwoRunningHostsDoesNotStopMarketTime`, `suspensionOfHostWithMostRunningNodesDoesNotMoveMarketTime` and `jumpOfHostWithMostRunningNodesDoesNotMoveMarketTime` failed first.
`jumpOfOneOfTwoRunningHostsDoesNotStopMarketTime` is an expected failure. `jumpOfOneOfTwoRunningHostsDoesNotMoveMarketTime` and `suspensionDuringStallOfOtherRunningHostDoesNotMoveMarketTime` check the time of both executions after the third host's return.
