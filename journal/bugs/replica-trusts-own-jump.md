# With one replica down, another trusted its own jumped clock

Found by an independent model tester of the fixes to market time.

**Symptom.** A replica whose monotonic clock had jumped by 60 s became its own reference, and reported exact market time. A restart
of the healthy replica then moved the whole market to that time.

**Cause.** A node stepped to the reference only if a majority of the replicas agreed with it. One healthy replica is no majority, so
the other kept its time, and still counted as synchronized again.

**Fix.** A node that knows its own time to be unusable steps to the reference without a majority. That alone failed
for a loss of 3 s: the links time out meanwhile, and a new connection cannot show which end has jumped. So the ingresses and relays
now also decide between two replicas that disagree, and permit the step. The cost is a pass over the peers for each replica, every 10 ms.

An independent model tester of that fix ran a replica, an ingress and a relay on each host. With one host down, the other two both
took a jump for their own, and every node could adopt it. Each link now blames the end whose monotonic clock moved against its own
wall clock. It compares with a sample that is at least 500 ms old, because the probes that queued during a pause still fit the old
offset. Each probe costs three more readings of the wall clock.

At first one such link sufficed. An independent model tester then stopped the market for 2.5 s with one relay that returned from a long
pause: the healthy nodes took their ordinary drift since the old sample for their own jump. The change must now exceed that drift, and
most links to other hosts must show it.

**Limit.** If a host's two clocks jump together while only one other host runs, both hosts observe the same as if the other had
jumped the opposite way. The larger group of nodes then decides.

**Tests.** `TimeSynchronizerTest.replicaWhoseMonotonicClockJumpsFollowsOnlyOtherReplica`,
`jumpOfOneOfTwoHostsMovesNoNodeOfOtherHost` and `returnOfNodeWithWrongClockUnsynchronizesNoOtherNode`.
