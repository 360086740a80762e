# A saturated worker never logged on further gateways

Found in the project's own runs of [4,090 gateways](many-gateways-exhaust-replica-heap.md) on four workers, on real processes.

**Symptom.** In three runs, 185 to 743 gateways stayed without a session for as long as the load lasted, up to 40 s. No node logged anything.
The ingresses had 5,070 sockets that their clients had already closed.

**Cause.** A poll ends after 2 ms, and the next polls finish that pass over the sockets before they start another. The listener had one turn of 8 accepts in each pass,
and a saturated worker's pass takes tens of milliseconds. Clients give up an attempt after 5 s and dial again. Once the kernel's backlog was older than that, the worker accepted only abandoned connections.

**Fix.** The listener has a turn in each poll. In the same run, all gateways then had a session within 12 s.

**Test.** `NioNetworkTest.limitedPollAcceptsConnectionsWithinLongPass`, in which the worker accepted none of 40 connections before the fix.
