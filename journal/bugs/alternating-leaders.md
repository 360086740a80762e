# The leadership alternated between a full and a cut-off replica

Found by an independent model tester of the core, on real processes.

**Symptom.** It changed 28 times, while the healthy third replica had a slightly slower disk.

**Cause.** The transfer for low space ignored health, and the transfer for slowness ignored space. The first also required a
follower that held the latest commit, which the slower of two seldom does.

**Fix.** A leader without space hands over only to a healthy follower that is at most a heartbeat interval behind, and otherwise
stays. Every other transfer prefers a follower with space. `log transfer` refuses a named follower without space, since that one
would hand the leadership on, and the command would repeat its request for 10 s.

**Cost.** A leader below its reserve keeps leading while every follower with space is slow.

**Tests.** `LeaderSelectionTest.prefersLaggingReplicaToOneWithoutSpaceOrIngresses` and `replicaWithoutSpaceLeadsOnlyIfOthersAreCutOff`.
