# Participants stay on a slow relay beside one that has recovered

Found by seed 3 of the system simulation. One relay was drained for its send lag and readmitted. The other then had too little CPU, and
its participants were 3 s behind when the run timed out.

**Cause,** inferred from the code and the log. `EdgeMonitor` limited a drained relay to fewer participants than it had, for one minute, even if it had none.
The slow relay's participants then fit nowhere, so it was not drained.

**Fixed on the leader.** [The placement function](../placement-function.md) has no such limit, and drains the slow relay: `LastingFaultsTest.drainsSlowRelayBesideOneThatHasRecovered`.
`SystemSimulationTest` requires progress in seed 3 again.

**Open in the client.** One of three participants still stays at the drained relay, whose link to it is throttled to 3 kB/s. The cause is inferred from the code: the relay's statuses queue
behind its keys, and the selector judges a server only when that server's own status arrives. `participantsLeaveSlowRelayForOneThatHasRecovered` is expected to fail.
