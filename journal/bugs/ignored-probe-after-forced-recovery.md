# A forced recovery left a replica behind for good

Fixed. Found by an independent model tester of the log.

**Symptom.** The operator's command reached one replica 400 ms after the others. It stayed `recovering`, and the market traded on two disks.

**Cause.** A follower ignores a probe of another epoch. The leader sent one probe for each connection and term, and then waited for the reply.

**Fix.** The leader probes only while the follower's latest report admits its epoch. That needs no timeout. On a new connection the probe follows the first report, which takes at most a heartbeat interval and a round trip.

**Test.** `ForcedRecoveryTest.replicaThatGetsCommandAfterElectionCatchesUp`.
