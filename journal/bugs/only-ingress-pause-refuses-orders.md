# Open: a pause of the only ingress gets punctual orders refused

Seen by a model tester on real processes of an overloaded host, and then reproduced in virtual time.

**Symptom.** The gateways' process or the only ingress was paused 30 times, for 50 to 800 ms. About 10% of the orders were refused as `OVERLOADED`.
In virtual time, with 1,500 orders a second from each gateway:

| Pause of the ingress, ms | 120 | 200 | 400 | 800 |
|---|---|---|---|---|
| Refusals of a lone gateway | 0 | 69 | 369 | 969 |
| Refusals of each of 12 gateways | 0 | 0 | 569 | 1,169 |

**Cause.** After `silence_timeout` a client without a standby closes its connection, since the fault may be that connection's alone. Its next logon waits at the same paused worker.
The worker resumes, reads the close, and closes the slots of the pause before that logon arrives. The leader then sees a worker that has not failed, and grants no handover.
With a second ingress the gateways are handed over during the pause.

| Option | Why it was not built |
|---|---|
| The client keeps a silent connection until a new one to the same node answers | `EndpointSelector` has one connection for each node, in both clients, and clients of 0.4.0 would not gain |
| After its own stall, the worker holds its slots [as if it were cut off](ingress-cut-off-from-gateways.md) | That hold refuses the backlog of each session that stayed connected, which is accepted today |
| The leader grants a handover after a recent stall | The horizon has passed those slots by the time of the logon |

**Test.** The expected failure `PausedWorkerTest.pauseOfOnlyIngressRefusesNoOrder`.
