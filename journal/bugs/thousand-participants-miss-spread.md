# Open: 1,000 participants on one machine miss the spread target

Found by a model that ran `bench` on 0.4.0, on an idle machine with 32 cores; one run each.

**Symptom.** At 264 orders a second to 997 participants, 48% of the deliveries were late. At 63,000 a second to 1,009 participants on long paths, 67% were. One participant led by 0.5 to 0.7 ms.
[`fanout.toml`](../../docs/reference/performance.md#participants-and-misbehaving-firms) had 83% late.

**Cause.** The send window alone exceeds the target. In one run of 8 s without faults on 28 CPUs, six workers had 167 participants each, and the median delivery came 1.35 ms after the release time.
That implies a window of about 2.7 ms, or 16 µs a key. [A bare write](../fanout-cost.md#the-floor) takes 9 µs. 51% were late, and the largest lead was 283 µs.
One participant thread also fell 2.9 s behind in the warm-up, and took 6 s to recover. The batch interval follows the relays' cost, and not that of participants who share a thread.

**Fix.** None was attempted. Path compensation leaves about 1.5 ms of the target, which needs eleven workers and as many participant threads, beside the order path's twelve CPUs. Keys over UDP were only 12% faster.

**Test.** `LargeAudienceTest.deliversOnTimeWithOneWorker` is an expected failure, against the target of 1% late. It runs one of those six workers and its participants' thread in virtual time.
A duty cycle used to take no time, so a worker measured no cost, and the send window stayed at its minimum. `Simulation.enableThreadTime` now advances a thread's clock with each write and read.
A worker's write or read costs the 16 µs above, and a participant's [13 µs](../fanout-cost.md#threads-for-1000-participants). Each row is one seed, and all but the last two are tests.

| 167 participants | Late | Spread p50 / p99, ms |
|---|---|---|
| One worker and one participant thread; the real run had 51% | **47%** | 2.9 / 3.6 |
| Three of each | 0.01% | 1.1 / 1.4 |
| One of each under `trusted_hold`, where the time of a write does not decide that of the delivery | 0 | 0.1 / 0.6 |
| Two of each | 1.8% | 1.5 / 1.9 |
| One of each, at the costs of the bare system calls: 9.2 and 1.8 µs | 6.5% | 1.6 / 2.0 |

So the estimate of eleven workers was too low: twelve still miss the target in the model. Cheaper writes alone would not meet it either. The test does not assert the lead, which 230 batches cannot resolve to 100 µs.
