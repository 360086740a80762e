# Orders were refused as late without a fault

Found in the project's own benchmark runs.

**Symptom.** 0.1 to 3.9% of honest clients' orders were refused as late. In one run the leader also excluded a healthy ingress and evicted its 299 gateways.

**Cause.** The logs of that run were not kept, but `faults.toml` on a starved host showed the same. One stall of an ingress's thread, of 270 ms, filled the
window of [the health comparison](../peer-health.md). The exclusion lasts 5 s, and the leader evicted the remaining sessions after 500 ms of it, whether or not the
ingress was still slow. In that run it had just evicted the only other ingress.

**Fix.** Only the time in which an excluded ingress lags, and another one accepts logons, counts towards its eviction.

**A fresh order after a stall.** Once the wait for a gateway had run out, its worker closed slots without any allowance for it. An order
that was stamped after the stall and sent at once was then refused, unless another gateway held the slot open. Slots now stay open
for such a gateway's transit time plus one `frame_interval`, which is what it costs the market while it is punctual.

**`submit` on a loaded host.** Its input thread stamped each line, and the client's thread then waited for a CPU. The client's thread now
stamps the orders when it sends a punctual frame, or after 100 ms (`GatewayClient.submitUnstamped`). That delays a line by up to one frame interval.
The command also repeats its latest order after `OVERLOADED`, which an eviction gives. Three alternating runs sent 20,000 lines from two CPUs with four
busy loops, to a local cluster with a `slack` of 1 ms:

| Stamped by | Refused | Duration |
|---|---|---|
| The input thread | 2,739, 3,045, 4,650 | 6 s |
| The client's thread | 0, 0, 24 | 5 to 6 s |

**What remains.** If a host stalls between an order's stamp and its frame for longer than the window, the order
[misses that window](../client-bursts.md), and the service must refuse it. A firm that is silent for as long and then backdates an order sends the same frames.
An independent model tester accepted this as [a limit in principle](../../docs/concepts/limits.md#a-backdated-order-or-a-delayed-one). How much of the
0.1 to 3.9% it explains was not traced.

**Tests.** `StalledHostTest`, `EvictionTest`, `WindowTest.acceptsFreshOrderInFirstFrameAfterStall`, `StampSchedulerTest` and `OrderResubmitterTest`.

**The benchmark's gateway thread.** On 10 CPUs, `ramp.toml` drove 600 gateways from one thread, whose frames were 30 ms late at the median and up to 2 s. A stall of that thread overlapped every one of its late refusals.
A small host now has up to four gateway threads. One run on 10 CPUs of a shared machine then refused 0.15% as late, against 23% in one run before, which compilers also disturbed. In `quiet.toml`, one run refused
8 orders in the warm-up and none afterwards.

**The trace.** A model developer's temporary code logged, for each order that was refused as late, its age when its frame was sent, when that reached the worker's socket and when it was read, and why its slot had closed.
The machine was shared with other jobs, so stalls were far more frequent than on a quiet host. Each row is one run.

| Run | Refused as late | Sent over 1 ms after its linger time | In a session's first frames | Others |
|---|---|---|---|---|
| `faults.toml` with two kills | 8.39 million | 98.7% | 1.3% | 1,662, delayed between the probe and the worker's socket; all but 4 of gateways that were no longer awaited |
| `ramp.toml` on 10 CPUs, only up to 250,000 orders a second | 2,251 | All | 0 | 0 |
| `quiet.toml`, shortened, with 200 participants | 1,191 | 311 | 880, of which the sampled ones were 0.1 to 4.4 s old | 0 |
| 70 s of overlapping kills, pauses, cuts and resets, with the tester's recorder | 24 | All; 23 from the gateway that stamps stale times on purpose | 0 | 0 |

So nearly all of them had waited in the load generator, mostly in stalls beyond `max_shared_stall`. The guess that the repair of lost datagrams is charged to the gateway was not confirmed: no refused order was a repaired one.
In `quiet.toml`, 68 of the 311 were of gateways on demand that were still awaited, mostly in stalls for which the market should have waited. That, and random faults of only the service in virtual time, gave three causes in the service:

| Cause | Now |
|---|---|
| [A shared stall that follows another](light-gateways-in-repeated-stalls.md) was noticed too late | Nothing is refused |
| [A backlog behind a stalled worker](backlog-after-worker-stall.md) was charged to its firm | Nothing is refused, unless the worker stalls again before it has read the backlog. Then the reason is `OVERLOADED` |
| [A second logon in one handover](interrupted-handover-refuses-as-late.md) counted as the gateway's own doing | The reason is `OVERLOADED` |

**After those fixes.** Each scenario then ran once on the idle machine. `ramp.toml` on 10 CPUs refused 19 of 25.8 million orders as late, so it meets its target of 0.1%, and the 22,069 unexplained refusals of an earlier run did not recur.
Nor did the 10% that an independent model tester had seen under overlapping faults. `quiet.toml` refused 63 of 13,369, against a target of none. A stall overlapped all but 5 of them, but no frame was over 11 ms late, and the market should wait for so short a shared stall.

A simulation of that market, with random stalls of its two gateway threads, refused 0.5 to 3% too. The cause was in the Java client: [its linger time began late](linger-counts-from-submission.md). That is fixed.

**Open.** That fix did not help on real processes: one run of `quiet.toml` on the idle machine refused 61 of 11,002, each during a stall or a fault, against 60 before it. In one run on a crowded machine before it, 15 of 16 refused frames had waited for over `max_shared_stall`.

There is no expected failure, because the simulation shows no remaining cause. [A stall of a single light gateway](lone-light-gateway-stall.md) has its own, and a stall beyond `max_shared_stall` is refused by design.
