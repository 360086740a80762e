# A client stays on a node whose link to it is faulty

Found by [a seed search](../overload-simulation.md#several-lasting-faults). One fault suffices in each case, and another node is healthy.

| Fault | Effect | Test in `LastingFaultsTest` |
|---|---|---|
| An ingress's replies are throttled below their rate: 3 to 10 kB/s, and 5 in the test; at 2.5 kB/s the gateways leave | Its gateways had no current outcome after 10 s | `gatewaysLeaveIngressWithThrottledReplies` |
| An ingress receives nothing from its gateways, but they hear it | They stall for about 5 s; in four runs with further faults, one had not recovered after 10 s | `gatewaysLeaveIngressThatReceivesNoFrames` |

The same fault of a relay is [fixed](../endpoint-selector.md): `participantLeavesRelayWithDelayedLink`.

**Cause,** inferred from the code. A client leaves a node only if it is silent or tells it to move. The leader judges an ingress by its link to the leader, and blames a relay
for a backlog only if several firms have it. Only the client can compare its links to two nodes, so the fix is to keep two connections and compare the progress that each reports,
including the progress on the client's own frames.

**Fix.** The [endpoint selector](../endpoint-selector.md) does that. Progress alone did not find the throttled replies within 3 s, because the reports themselves are throttled; the
comparison of transit times does, with samples 100 ms apart by their arrival. `LastingFaults` draws faults on participants' links, but not yet on gateways'.
