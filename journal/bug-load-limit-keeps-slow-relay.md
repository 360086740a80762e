# Participants stay on a slow relay beside one that has recovered

**Open.** Found by seed 3 of the system simulation. One relay was drained for its send lag and readmitted. The other then had too little CPU, and
its participants were 3 s behind when the run timed out.

**Cause,** inferred from the code and the log. `EdgeMonitor` limits a drained relay to fewer participants than it had, for one minute, even if it had none.
The slow relay's participants then fit nowhere, so it is not drained.

**Test.** `LastingFaultsTest.participantsLeaveSlowRelayForOneThatHasRecovered` is expected to fail. `SystemSimulationTest` tolerates `no_progress` in seed 3 until this is fixed.
