# A throttled leader was not replaced while one follower counted as slow

Found by `SystemSimulationTest`, when a change to the relays moved the simulation's timing.

**Symptom.** There was no leader for 3.5 s, although both followers were connected.

**Cause.** The throttled leader's appends kept arriving, so only a follower that suspected it would stand. The one with the longer log did not,
because its disk had hung within the last 5 s, and the other could not win.

**Fix.** A follower that cannot reach the leader with its probes suspects it even while it counts as slow itself.

**Cost.** A slow replica can win, and then hands the leadership on.

**Test.** `LeaderHealthTest.replacesCongestedLeaderAlthoughFollowerWithLongerLogWasSlow`.
