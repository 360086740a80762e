# Punctual orders were refused after an outage of seconds

Found by an independent model tester of [the handover's fix](bug-punctual-orders-refused-in-handover.md), and by one of the order path. The fourth and fifth cases were found in the project's own fault runs and by a model tester of the clients' record.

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

**Still open.** In these cases punctual orders are refused as `OVERLOADED`. A fix was tried only for the first.

| Case | Refused | Obstacle |
|---|---|---|
| An outage exceeds 10 s | The orders from then on, because the worker closes its sessions | A worker that reaches no replica cannot tell an outage from its own isolation, in which its gateways must move |
| An ingress is [excluded](peer-health.md) while it resends its backlog | The part that is older than 800 ms | Without the exclusion, the whole market would wait for a slow link |
| A gateway changes its worker during an outage | Those since the change, or all that are older than 800 ms | A handover's wait is part of the declared bound, which is limited to 1 s |

Without the timeout of 10 s, an outage of 11 s refused nothing. But a gateway that had no standby connection when its worker was isolated
was still there after 30 s, without any outcome, so the timeout stays.

After that timeout the workers reject logons, which can [end a live client's session](bug-session-end-after-long-outage.md).

**Cost.** After such an outage, an ingress that stays away and whose gateways do not leave it stops the market for 1 s more.
So does one that crashes over 1.8 s into the outage, whose gateways then have 1 s more of their orders refused.
A gateway that reconnects during a catch-up waits for it.

**Test.** `LongOutageTest` and `SessionEndTest.publishesNoEndWhileReconnectionIsDeferred`. `refusesNothingAfterOutageOfElevenSeconds` and
`refusesNothingWhenOneIngressCatchesUpSlowly` are expected to fail.
