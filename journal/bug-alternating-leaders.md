# The leadership alternated between a full and a cut-off replica

Found by an independent model tester of the core, on real processes.

**Symptom.** It changed 28 times, while the healthy third replica had a slightly slower disk.

**Cause.** The transfer for low space ignored health, and the transfer for slowness ignored space.

**Open.** Making each prefer a follower that has both passed the test below, but has not run on real processes.

**Test.** `LeaderSelectionTest.prefersLaggingReplicaToOneWithoutSpaceOrIngresses`.
