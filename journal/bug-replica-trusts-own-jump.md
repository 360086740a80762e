# With one replica down, another trusted its own jumped clock

Found by an independent model tester of the fixes to market time.

**Symptom.** A replica whose monotonic clock had jumped by 60 s became its own reference, and reported exact market time. A restart
of the healthy replica then moved the whole market to that time.

**Cause.** A node stepped to the reference only if a majority of the replicas agreed with it. One healthy replica is no majority, so
the other kept its time, and still counted as synchronized again.

**Fix.** A node that knows its own time to be unusable steps to the reference without a majority. That alone failed
for a loss of 3 s: the links time out meanwhile, and a new connection cannot show which end has jumped. So the ingresses and relays
now also decide between two replicas that disagree, and permit the step. The cost is a pass over the peers for each replica, every 10 ms.

**Still open.** An independent model tester of this fix ran a replica, an ingress and a relay on each host. With one host down, the
other two both take a jump for their own, and every node can adopt it, after an outage of 3 to 4 s. The hosts' wall clocks could
tell them apart, but are not consulted. `jumpOfOneOfTwoHostsMovesNoNodeOfOtherHost` is expected to fail.

**Test.** `TimeSynchronizerTest.replicaWhoseMonotonicClockJumpsFollowsOnlyOtherReplica`.
