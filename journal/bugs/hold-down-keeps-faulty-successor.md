# A slow leader's successor was never replaced for a fault of its own

Found by `SystemSimulationTest`, when a change to the relays moved the simulation's timing.

**Symptom.** A leader with a hung disk handed over. Within a second, its successor's links to the relays became slow. It stayed leader, and every delivery was late.

**Cause.** The hold-down assumes that leading makes any replica slow, and ends only after the successor has led well. It ignored what was slow.

**Fix.** It applies only if the successor lags in a measure in which a predecessor did, or if either cause is unknown.

**Cost.** If the load shows in another measure on each leader, the leadership can move once for each measure.

**Test.** `LeaderHealthTest.replacesSuccessorThatBecomesSlowForAnotherCause`.
