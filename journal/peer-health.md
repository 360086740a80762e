# Detecting a slow node

## Problem

Every failure detector asked whether a node was silent, so a trickle reset it. With one ingress's link at 70% of its need,
31 to 41% of the other ingress's orders were refused, and nobody moved.

## The rule

The decisions have since moved to [the placement function](placement-function.md), and `LagDetector` keeps the comparison.

`PeerHealth` compares one delay for each node with the median of its peers.

| Part | Why |
|---|---|
| Twice the median, plus a tolerance | An absolute limit would fire when all hosts are slow |
| Lag accumulates, and decays at an eighth of the rate | A node that is slow for 300 ms in every 1.7 s never fills a plain window |
| Being clearly ahead cancels lag in full | Equally noisy nodes lag in turn, and would otherwise all accumulate |
| A falling delay restarts the window | After a failover one node is the last to catch up, and is not at fault |
| A hold-down that doubles | A throttled node looks healthy as soon as its load has left |
| Survivors must have the capacity | Otherwise overload moves |

These were reasoned from the recorded cases, and each has a test. No other constants were tried.

## The measure for an ingress

| Option | Verdict |
|---|---|
| Age of its last closed slot | Rejected. A distant firm lengthens it, and it rests on the market time that the same fault distorts |
| Backlog that it reports | Rejected. Every ingress's backlog grows while the leader waits for one |
| **Round trip of a status message, whose reply queues behind the fragments** | Chosen. It covers both directions, a throttled link and a starved thread, on one clock |

Two corrections keep the leader's own overload out of it. Lag counts only since the leader last stopped reading from that
worker, and only while the leader has idle duty cycles. A load that arrived together with the lag counts against the
survivors' capacity, so an ingress that is merely flooded keeps its gateways for the first seconds.

The leader cannot rely on reaching the slow ingress. It tells the healthy workers which gateways to invite over their standby
connections. That also replaced the 50 ms notice of a drain. Gateways that stay for twice `eviction_timeout` are evicted.

## Result

In virtual time, with two ingresses: a delay of 10 ms in either direction, a link at 65% of its need, and a one-way cut each
moved nobody before. Now every gateway has moved within 1 s, and no order is refused (`SlowIngressTest`).

## Logons at an excluded ingress

The ingress first decided this itself, and accepted any logon on a standby connection, since the gateway's other ingress may
just have failed. A modified client could open a standby connection, log on at once, and keep the market waiting for the slow
ingress. The leader now decides: it accepts the logon only if it has seen the previous worker, or all others, fail or stop.

## False exclusions

The first version had a fixed tolerance of 4 ms, which passed every simulated case and was wrong on real processes.

| Run at 2 million orders a second, without faults | What happened | Change |
|---|---|---|
| 50 hosts, where lags of 5 to 40 ms are normal | Two of five ingresses were excluded, one was readmitted and excluded again within 11 ms, and 1.7% of the orders were refused | The tolerance is at least five median commit times. While one ingress is excluded, another needs 500 ms of lag, and load readmits nobody |
| One 32-core machine | Six of six runs excluded an ingress, with lags of 10 to 36 ms, probably while its code was cold | The tolerance grows by the second highest recent peak among the ingresses. The one run afterwards excluded nothing |
