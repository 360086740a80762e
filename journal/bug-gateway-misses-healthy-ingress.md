# A Java gateway missed a healthy ingress beside a silent one

Found by an independent model tester of the clients.

**Symptom.** With one ingress paused and the other restarted within 7.2 s, `submit` timed out after 15 s. So did a first logon with two of three nodes paused.

**Cause.** `ReconnectingLink` doubles its connect timeout for each failure at any endpoint, so a silent node soon cost 10 s per attempt. The standby link did not help:
it started only after the first logon, and an accepted one was used only once the active link's attempt had failed.

**Fix.** The standby link starts after at most 5 s without a first logon. A client without a session or an active connection logs on as soon as its standby link is accepted,
and the other attempt continues as the standby link. The doubling is unchanged, because it lets handshakes complete at an [overloaded ingress](peak-regression.md).

**Cost.** A first logon that takes over 5 s has two handshakes in progress. If both links are trying silent nodes, the client still waits for one timeout, of up to 10 s.

**Tests.** `IngressSelectionTest`: `logsOnAtThirdNodeWhileTwoAreSilent`, `logsOnAtNodeThatStartsLateWhileFirstIsSilent` and `returnsToRestartedNodeDuringAttemptAtSilentNode`.
