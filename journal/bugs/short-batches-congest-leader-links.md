# Short batches congested the leader's links to the relays

**Found** by `SystemSimulationTest`, seed 173, after other changes had moved the simulation's timing.

**Symptom.** The leader's links to the relays got a delay of 4.4 ms, with socket buffers of 1 KiB. The stripes fell 360 ms behind in 5 s, and no delivery was on time.

**Cause.** The links carried a little less than the leader's 830 batches a second, each of under two events and mostly headers.
The batch interval followed the edges' sending costs, and ignored the leader's own links. The delay was below the tolerance of 5 ms for a transfer.

Two guesses were wrong. The seed also fails with the earlier estimate of the edges' delays. And no hold-down kept the leader: it was never slow.

**A first fix, removed.** Commit dd7a0834 waited with the next batch while every root relay had a full stripe socket. That passed the simulation, whose buffers were small. A model tester then limited the stripe ports of real processes to 70% of their traffic for 24 s.
The kernel's send queues grew to 195 to 434 kB, batches were combined in only 10 of 398 samples, and 99 to 100% of the deliveries were late.

**Fix.** While batches average under 4 KiB, the batch interval is at least the delay that the edges report for ciphertexts. A queue thus lengthens the interval until the link carries the batches, whatever buffer holds it.

Half of the delay, which we tried first, leaves a standing queue whose length oscillates. It passed the test only until another change moved the simulation's timing. Of 30 periods of 150 ms, these had no timely delivery:

| Interval, as a share of the delay | 550 kB/s | 650 | 700 | 750 |
|---|---|---|---|---|
| A half | 6 | 1 | 2 | 2 |
| Two thirds | 5 | 0 | 0 | 0 |
| All | 0 | 0 | 0 | 0 |

In one run of the tester's script, with half of the delay, the send queues stayed under 18 kB. That host was busy: 64 to 77% of the deliveries were late, against 25 and 44% without the limit.

**Cost.** In a quiet market whose edges are d away, an order waits up to d for its batch. After a pause of the only relay for 2 s, a model tester measured a latency of 25 to 28 ms for 1.5 s, against 13.5 ms for 0.5 s before. Links that cannot carry the orders themselves are not helped.

**Test.** Both cases of `CongestedLeaderLinksTest` failed first. `deliversOnTimeBeforeSocketBuffersAreFull` also fails with the first fix.
