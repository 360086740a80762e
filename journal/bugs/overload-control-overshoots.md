# Overload control overshoots in some seeds

Found by the developers (models) in the simulation, when two unrelated fixes changed its timeline. It is what [the earlier work on these cases](overload-tests-are-marginal.md) left.

**Symptom.** Each happened in one of three seeds. No order was lost or moved.

| Case | Result | Target |
|---|---|---|
| The replicas lose three quarters of their capacity | Outcomes took 2.2 s at first, and still 1.4 s after 2 s | 500 ms from 2 s on |
| Commits take 150 ms, and the load is four times the capacity | 63% of the best goodput | 90% |

The first guess was one cause for both, an admitted rate that follows bursts of outcomes. A temporary log of the detector's state and of the leader's duty cycles, proposals and commits showed two causes, and neither is in the shedder.

## Lost capacity

**Cause.** [The leader looked silent](starved-leader-looks-silent.md). Its duty cycles took 23, 76, 233, 234, 277 and 306 ms, and both workers closed their links after 300 ms.
The leader then read their backlogs of 2 MB a second time, at 1.5 MB/s.

**Fix.** The timeout of that link is four times a recent gap between its messages, from the earlier 300 ms up to 1.2 s. A sudden silence is detected as before. One within 0.9 s after a long gap takes up to 0.9 s longer.
A failover does not wait for this timeout, since a worker follows a higher term at once.

## Slow commits

**Cause.** The leader reported at most four median commit times as the delay without a queue. That median moves by 1/64 for each entry. Just before the surge, a run of fast commits had lowered it to 37 ms.
During the surge under 40 entries a second committed, so it reached only 53 ms. The workers assumed a delay of 190 ms where outcomes took 400 to 800 ms, and admitted nothing of the heavy senders for most of each second.

**Fix.** Four mean gaps between commits count even if the median is lower, up to 16 medians. That mean is weighted by time. A gap that is mostly one duty cycle of the leader counts as 0.

**The simulated disk is not the one that the test names.** `SimulatedReplica` runs the log's writer without its latency whenever another thread writes to the disk. So the disk alternates between 150 ms for a write and none, which is the source of the fast commits and of the variation between seeds.

| Disk, before the fix | Seeds | Goodput, as a share of the best |
|---|---|---|
| As simulated | 0 to 14 | 0.63 to 1.07 |
| 150 ms for everything that is pending | 0 to 7 | 1.05 to 1.11 |
| 150 ms for every write | 0 to 4 | 0.33 to 0.36, and 11 to 32% of the light senders' orders are refused |

The last row is what to expect of a real disk with that latency. A write holds at most 1 MiB, so it carries at most 7 MB/s, whatever overload control does. The test therefore shows that a commit delay does not lower the admitted rate, and not that such a disk keeps 90% of the goodput.
The simulated disk is unchanged. Longer writes were not tried, because they also widen the range that recovery treats as a torn write.

## Measured

Each figure is one run for each seed of the test's workload.

| Version | Lost capacity: slowest outcome | Slow commits: goodput |
|---|---|---|
| Before | 358 to 472 ms in 21 of 24 seeds; **568, 879 and 1,391** | 0.93 to 1.07 in 14 of 15 seeds; **0.63** |
| The longer timeout | 354 to 472 ms in 24 | Not run |
| And the median's peak, which decays in 2 s | Not run | **0.88** to 1.09 in 8 |
| Instead, four mean gaps without a limit by the median | **2.9 to 3.9 s** in 12, since the leader's duty cycles counted as delay | 0.98 to 1.14 in 8 |
| That, limited to 16 medians | 390 to **527** ms in 14 | 0.98 to 1.14 in 10 |
| And less the last duty cycle of each gap | 351 to 470 ms in 14 | **0.88** to 1.09 in 10 |
| **Instead, without the gaps that are mostly one duty cycle** | 351 to 470 ms in 24 | 0.94 to 1.09 in 21 |

The last variant was chosen on 14 of those seeds for lost capacity and on 10 for slow commits.

Twelve further seeds of each case ran after that choice.

| Case | Seeds | Before | After |
|---|---|---|---|
| Slow commits | 21 to 32 | **0.89** to 1.12 | 0.94 to 1.12 |
| Lost capacity | 24, 27, 29 | **506**, **554**, 478 ms | **506**, **554**, **500** ms |
| | The other nine from 25 to 35 | Not run | 361 to 451 ms |

**Open.** Lost capacity still has no margin: two of 36 seeds miss 500 ms with or without the fixes, and a third now reaches it. Their first outcomes take 1.3 to 1.5 s. That remainder is not traced.

A model tester ran both fixes on real processes, with three CPUs of a busy host.

| Case | Before | After |
|---|---|---|
| A leader short of CPU: the worst wait of eight cases, of which three got worse | 7.3 s | 1.8 s |
| A slow or varying disk | | Goodput within 5%, and no visible gain |
| The links' packets are dropped just after a stall of 230 ms | Waits of 341 to 368 ms | **760 to 990 ms**, without a refusal |
| A stall of 400 ms, and then a one-way cut of an ingress | No refusal in five runs | 1,339 in one of five; not traced |

**Tests.** `CapacityLossTest.lossOfReplicaCpuIsAnsweredQuickly` and `ExcessLoadTest.commitDelayDoesNotLowerAdmittedRate`, unchanged. `ReplicaSilenceTimeoutTest` and `CommitDelayMeterTest` check the two rules.
The first test is an expected failure in seed 27, which `CapacityLossTest` adds to its default seeds. A change of timing can move that failure to another seed.
