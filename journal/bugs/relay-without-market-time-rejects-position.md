# A relay without market time rejected a released position

Found by a model tester in the system simulation.

**Symptom.** A feed ended with `BEYOND_END` for a sequence number that had been released, 3.5 ms after its logon at a relay that had just restarted.

**Cause.** A relay confirms the end of the log only with a heartbeat that the leader sent 700 ms after the logon. It read the time of the logon from
its market clock, which shows the host's clock until it is synchronized. With a slow host clock, any heartbeat passed. The confirmation of the live end had the same defect.

**Fix.** The time of the logon is monotonic. `BatchReader.followsLogon` converts it at each use, and confirms nothing without market time.

**Test.** `RelayWithoutMarketTimeTest`
