# Replicas did not find one that had moved

**Found** by independent model testers of the operator's tools and of the log.

**Symptom.** A lost host that was replaced at another address while no replica led never rejoined, so the outage did not end. A replica that restarted with an old file dialled a moved one at its first address for good, so two healthy voters elected nobody.

**Cause.** Only a leader recorded an announced address. And a link was redirected only if its address was in a topology that this process had seen, which that of the log's `Configuration` need not be.

**Fix.** See [one resolver](../address-resolver.md). Replicas use and pass on each other's announcements, and a link names its port instead of deriving it from a known address.

**Test.** `MovedNodeTest.replicasFindEachOtherWithoutLeaderAndCommandsFollowThem`, `TopologyTest.locatesPeerWhoseConfiguredAddressIsInNoTopology`, `ReconnectingLinkTest.abandonsAttemptAtSilentHostOncePeerHasAnotherAddress`.

**Cost.** Each identity probe, twice a second, has a line for each replica. None on the order path.
