# Rolling restart under load

Three replicas, three ingresses with two workers each and three relays were started with `bilbrook node` on one 32-core
machine, and driven by `bench-coordinator` and `bench-load` with the load of `peak.toml`. Each node in turn got SIGTERM
and was started again. Other jobs kept the load average between 40 and 70, so the machine could not hold the rate.

| Run | Result |
|---|---|
| 2M orders/s, leadership transferred before each replica | The leader ran out of heap at a backlog of about 10 million orders. We guessed at its merge queues; the cause was the transport, which kept reading from a connection whose handler toggled `setReadEnabled` |
| 1M orders/s, the same | All nine nodes were ready again in 2.0 to 4.7 s. Each ingress restart refused 110,000 to 480,000 orders while its gateways moved. The checker was stopped before its verdict |
| 2M orders/s, leader last, before the transport's fix | No violation and no unresolved order in 66 million, but 38% refused. The load ended before the last relay and the leader were restarted |

A rolling restart at peak is therefore not yet shown in full, and it is not free: an ingress does not hand its gateways
over before it stops. `OperationsTest` restarts every node under a light load and compares all acknowledgements with
the feed.
