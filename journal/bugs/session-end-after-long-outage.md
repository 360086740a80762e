# A live client got a session end after an outage of over 10 s

Found in the simulation of [long outages](refusals-after-long-outage.md).

**Symptom.** Four Java clients with cancel on disconnect and a round trip of 120 ms got 4 session ends in three restarts of all
replicas, each after 14 s. An engine cancels a gateway's resting orders on a session end.

**Cause.** After 10 s without a leader, the workers close their sessions and reject logons. A rejected client backed off for
[16 handshake durations](../small-host-restart.md), up to 2 s. The 1 s of cancel on disconnect starts when the leader returns.

**Fix.** Once a Java gateway has logged on, its backoff is at most 250 ms. The same run had no session end, twice, and a killed client
still got one. The Python gateway's delay was already 100 ms.

**Cost.** Clients with slow handshakes make more of them during such an outage: that run had 550 and 574 connections instead of 305.

**A second cause.** If another ingress's host is unreachable, the client waits for its connect timeout of 1 s there, and returns to the live
ingress only every 1.5 s. In a simulation, 8 of 24 outages of 11 to 22.5 s ended the session.

| Option | Result |
|---|---|
| Log on as soon as the standby connection is accepted | 6 of 24, because the standby's attempts are 300 to 900 ms apart and also go to the unreachable host. Not kept |
| A shorter connect timeout | Not tried. It would abandon the slow handshakes of the fixed case |
| A longer timeout at the leader | Not tried. A dead client's orders would rest for longer than the documented 1 s |

[The lease](../session-lease.md) and concurrent attempts at every node fixed this case and the next.

An independent model tester of the fix also got session ends with every host reachable, when seven nodes shared two cores. The probable
cause is that handshakes saturate the ingresses, which the shorter backoff can worsen.

| Gateways; their cores | Session ends in each run, before the fix | After it |
|---|---|---|
| 300; 2 | 0, 0 | 0, 0 |
| 600; 2 | 351, 283 | 0, 0 |
| 600; 4 | 788, 740 | 1,340, 1,069, 0 |

**Test.** `SessionEndTest.publishesNoEndForClientWithSlowHandshakesAfterLongOutage` failed for 3 of its 6 durations before the fix.
`publishesNoEndAfterLongOutageWhileOtherIngressIsUnreachable` failed for 2 of 6 before the lease.
