# Open: 1,000 participants on one machine miss the spread target

Found by a model that ran `bench` on 0.4.0, on an idle machine with 32 cores; one run each.

**Symptom.** At 264 orders a second to 997 participants, 48% of the deliveries were late. At 63,000 a second to 1,009 participants on long paths, 67% were. One participant led by 0.5 to 0.7 ms.
[`fanout.toml`](../../docs/reference/performance.md#participants-and-misbehaving-firms) had 83% late.

**Cause.** The send window alone exceeds the target. In one run of 8 s without faults on 28 CPUs, six workers had 167 participants each, and the median delivery came 1.35 ms after the release time.
That implies a window of about 2.7 ms, or 16 µs a key. [A bare write](../fanout-cost.md#the-floor) takes 9 µs. 51% were late, and the largest lead was 283 µs.
One participant thread also fell 2.9 s behind in the warm-up, and took 6 s to recover. The batch interval follows the relays' cost, and not that of participants who share a thread.

**Fix.** None was attempted. Path compensation leaves about 1.5 ms of the target, which needs eleven workers and as many participant threads, beside the order path's twelve CPUs. Keys over UDP were only 12% faster.

**Test.** None. The limit is CPU time, which does not pass in the simulation.
