# Punctual orders were refused after an outage of seconds

Found by an independent model tester of [the handover's fix](punctual-orders-refused-in-handover.md), and by one of the order path. The fourth and fifth cases were found in the project's own fault runs and by a model tester of the clients' record.

| Symptom | Cause | Fix |
|---|---|---|
| After 2 s without a majority of the replicas, a healthy ingress's retained orders were refused as `OVERLOADED` | The ingresses reconnect at different times, and the later one counted as failed. Its gateways were told to move, and a handover accepts only the last 800 ms | If the horizon is more than 800 ms old when a worker's stall begins, the worker gets 1 s before its gateways are told to move or evicted. Gateways that have lost it are handed over at once, except as in the last row |
| After a pause of 3 s of the only ingress, the backlog was refused as `WINDOW_CLOSED` | The leader forgot a stall one `eviction_timeout` after its end, and the client logged on later | It remembers the stall for each gateway, until that one logs on or sends frames again. This corrects only the reason, since the market has passed those orders |
| After an outage of 3 s, a firm at half its rate limit got `RATE_LIMITED` | The expired part of its backlog took the tokens first | The expired orders at the start of a frame take no token |
| After an outage of 12 s in `faults.toml`, all 240,209 orders since its start were refused as `WINDOW_CLOSED`, although 9 s refused none | After 10 s without a leader a worker closes its sessions. The gateways' next logons overtook the retained fragments, and a logon discards the previous session's pending orders | A reconnection waits while the previous worker delivers its backlog. The orders since the disconnection are refused as `OVERLOADED` |
| Catching up after 6.4 s at 130,000 orders a second refused 181,235 as `OVERLOADED` | A backlog beyond 3 s of the leader's peak rate is shed, but at the leader's return that rate was only the earlier load | After a gap of over 1 s, that rule waits 500 ms, in which the rate is measured |
| A gateway that logged on elsewhere during an outage had its retained orders refused as `OVERLOADED`, although its worker reconnected within that 1 s | Its logon waited only for a worker that had already reconnected | It also waits during that 1 s, if the gateway stayed at the worker for over 1.8 s of the outage. For a shorter stay, the wait could refuse more orders than it saves |

**A regression.** An independent model tester of that deferral found that it could outlast the 1 s of cancel on disconnect, which ended a
live client's session. That timer now stops while the gateway's logon is deferred.

**Later fixes,** with [order streams](../order-streams.md).

| Case | Fix |
|---|---|
| An outage over 10 s refused the orders from then on, because the worker closed its sessions | It keeps them. The client compares two workers' progress, which tells an outage from one worker's isolation |
| The worker had crashed, and the last 800 ms of orders expired during the 1 s that the leader waited for it. This had been listed as a limit in principle, but both cases can be served | The gateway resends at once, and the leader buffers those runs during the wait. It uses them if the worker stays away, and skips the duplicates if it returns |
| An ingress was drained while it resent its backlog, and the part older than 800 ms was refused | Its gateways move without a resend, and it delivers the rest |

Refusing the older orders of a crashed worker remains a [limit in principle](../../docs/concepts/limits.md#an-ingress-that-crashes-in-a-long-outage).

**Cost.** After such an outage, an ingress that stays away and whose gateways do not leave it stops the market for 1 s more.
So does one that crashes over 1.8 s into the outage.


**Test.** `LongOutageTest` and `SessionEndTest.publishesNoEndWhileReconnectionIsDeferred`. 
