# A Java gateway misses a healthy ingress beside a silent one

Found by an independent model tester of the clients.

**Symptom.** With one ingress paused and the other restarted within 7.2 s, `submit` timed out after 15 s. So did a first logon with two of three nodes paused.

**Cause.** `ReconnectingLink` doubles its connect timeout for each failure at any endpoint, so a silent node soon cost 10 s per attempt. The standby link did not help:
it started only after the first logon, and an accepted one was used only once the active link's attempt had failed.

**Attempt, reverted.** The standby link starts after at most 5 s without a first logon. A client without a session or an active connection logs on as soon as its standby link is accepted,
and the other attempt continues as the standby link. The doubling is unchanged, because it lets handshakes complete at an [overloaded ingress](../peak-regression.md).

That passed the scripts, but an independent model tester of the fix showed that an exited client could then fence its successor, in 3 of 3 runs with a timed partition.
TCP retransmitted its first logon on the accepted standby connection, for which `GatewayAcceptor` takes the arrival as the time of the connection. That is worse than a timeout.
Using the standby connection's own time for a first logon was not tried.

**Fix.** The [endpoint selector](../endpoint-selector.md) connects to every node concurrently. A first logon has the time of its connection, also after a `Standby`.

**Tests.** `IngressSelectionTest`: `logsOnAtThirdNodeWhileTwoAreSilent`, `logsOnAtNodeThatStartsLateWhileFirstIsSilent` and `returnsToRestartedNodeDuringAttemptAtSilentNode`.
