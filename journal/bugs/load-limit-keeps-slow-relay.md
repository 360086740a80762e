# Participants stay on a slow relay beside one that has recovered

Found by seed 3 of the system simulation. One relay was drained for its send lag and readmitted. The other then had too little CPU, and
its participants were 3 s behind when the run timed out.

**Cause,** inferred from the code and the log. `EdgeMonitor` limited a drained relay to fewer participants than it had, for one minute, even if it had none.
The slow relay's participants then fit nowhere, so it was not drained.

**Fixed on the leader.** [The placement function](../placement-function.md) has no such limit, and drains the slow relay: `LastingFaultsTest.drainsSlowRelayBesideOneThatHasRecovered`.
`SystemSimulationTest` requires progress in seed 3 again.

**Fixed in the client.** One of three participants still stayed at the drained relay, whose link was throttled to 3 kB/s. A trace showed about one `ServerStatus` from it in 15 s,
because the statuses queued behind the keys. The selector judged a server only when its status arrived, and a session was exempt from the silence check while it made any progress.
Now a relay whose session advances for 1 s without a status is behind, until a status shows otherwise, in Java and Python: `participantsLeaveSlowRelayForOneThatHasRecovered`.

| Guess or option | Result |
|---|---|
| `LagGrowth` undoes the switch | Wrong: it never fired in this test, and the participant never started a switch |
| Mark the relay as impaired | That lasts 30 s. The two participants that had left the first throttled relay then stayed on the second |
| Drop the session's exemption from the silence check | Not tried: without a standby, the selector closes a silent connection, and this one still delivers |
