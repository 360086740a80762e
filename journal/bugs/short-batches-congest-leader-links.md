# Short batches congested the leader's links to the relays

**Found** by `SystemSimulationTest`, seed 173, after other changes had moved the simulation's timing.

**Symptom.** The leader's links to the relays got a delay of 4.4 ms, with socket buffers of 1 KiB. The stripes fell 360 ms behind in 5 s, and no delivery was on time.

**Cause.** The links carried a little less than the leader's 830 batches a second, each of under two events and mostly headers.
The batch interval followed the edges' sending costs, and ignored the leader's own links. The delay was below the tolerance of 5 ms for a transfer.

Two guesses were wrong. The seed also fails with the earlier estimate of the edges' delays. And no hold-down kept the leader: it was never slow.

**Fix.** While every root relay has a full stripe socket and batches average under 4 KiB, the sequencer waits with the next batch, for at most `max_batch_interval`.
It proposes again as soon as the sockets of one relay have taken their stripes.

**Cost.** None while a socket has room, or with longer batches. Not benchmarked. Links that cannot carry the orders themselves are not helped.

**Test.** `CongestedLeaderLinksTest` failed before, with the stripes 386 ms late.
