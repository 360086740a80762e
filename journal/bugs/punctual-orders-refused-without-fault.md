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

**Open.** On 0.4.0, a model's runs without a fault refused 0.04% of the orders as late with 1,009 participants, and 1.6% in `ramp.toml` on 10 CPUs. A quiet market refused nine while a follower restarted.
Under overlapping faults, two runs of an independent model tester refused 1% and 10%. None was traced, so it is not shown that clients' stalls explain them, and there is no expected-failure test.
