# Rolling restart under load

Three replicas, three ingresses with two workers each and three relays were started with `bilbrook node` on one 32-core
machine, and driven by `bench-coordinator` and `bench-load` with the load of `peak.toml`. Each node in turn got SIGTERM
and was started again. Other jobs kept the load average between 40 and 70, so the machine could not hold the rate.

| Run | Result |
|---|---|
| 2M orders/s, leadership transferred before each replica | The leader ran out of heap at a backlog of about 10 million orders. We guessed at its merge queues; the cause was the transport, which kept reading from a connection whose handler toggled `setReadEnabled` |
| 1M orders/s, the same | All nine nodes were ready again in 2.0 to 4.7 s. Each ingress restart refused 110,000 to 480,000 orders while its gateways moved. The checker was stopped before its verdict |
| 2M orders/s, leader last, before the transport's fix | No violation and no unresolved order in 66 million, but 38% refused. The load ended before the last relay and the leader were restarted |

None of these was clean, because an ingress did not hand its gateways over before it stopped.

## With handovers

On SIGTERM a leader now transfers the leadership, and an ingress drains; see journal/gateway-handover.md.
`scenarios/rolling-restart.toml` now sends SIGTERM, and `rolling-restart-kill.toml` is its earlier form with SIGKILL. One run at 2 million orders a second,
with nothing else on the machine, so it is not comparable with the runs above:

| Node stopped | Follower | Follower | Leader | Ingress | Relay |
|---|---|---|---|---|---|
| Outage, ms | 56 | 43 | 89 | 77 | 24 |

No promise was broken. 5 of 80 million orders were refused, all from one late frame of a gateway that had not moved. For
two seconds, while the last gateways returned to the ingress and the relay's JVM started, p99 was 145 to 188 ms. Which of
the two caused that is not known.

`OperationsTest` restarts every node under a light load and compares all acknowledgements with the feed.
