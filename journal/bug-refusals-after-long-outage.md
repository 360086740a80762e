# Punctual orders are refused after an outage of seconds

**Open.** Found by an independent model tester of [the handover's fix](bug-punctual-orders-refused-in-handover.md). The causes come from reading the code and logs. No fix has been tried.

| Symptom | Cause |
|---|---|
| After 2 s without a majority of the replicas, a healthy ingress's retained orders are refused as `OVERLOADED` | The ingresses reconnect at different times, and the later one counts as failed. Its gateways move, and only the last 800 ms of their orders are accepted |
| After a pause of 3 s of the only ingress, the backlog is refused as `WINDOW_CLOSED` | The leader forgets a stall one `eviction_timeout` after its end, and the client logs on later |
| After an outage of 3 s, a firm at half its rate limit gets `RATE_LIMITED` | The expired part of its backlog takes the tokens first |

**Tests.** The three cases of `LongOutageTest` are expected failures.
