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

**Open.** No stall of the gateway's own thread explains 22,069 of the remaining 37,220 refusals in `ramp.toml`. That run had 15,401 requests for the stream, and in a similar one the ingresses' sockets dropped 4,855 datagrams, so the repair of a
lost datagram may be charged to the gateway. That is not shown. On 0.4.0, a quiet market refused nine orders while a follower restarted, and under overlapping faults two runs of an independent model tester refused 1% and 10%.
Those were not traced, and there is no expected-failure test.
