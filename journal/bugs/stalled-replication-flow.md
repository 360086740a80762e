# A stalled replication flow was never replaced

Found by an independent model tester of the core, on real processes.

**Symptom.** The packets of one flow to a follower, other than the first, were dropped. The follower received nothing more.
With the other follower down, the leader committed nothing and stayed ready.

**Cause.** The leader detects a stalled flow by the absence of replies, but the follower sent its heartbeat reply whether or
not it heard the leader.

**Fix.** It sends that reply only if the leader's stream has advanced since the last one. Fragments count, so a large
message on a slow link is not taken for a stall.

**Cost.** None is known.

**Tests.** `ElectionLivenessTest.replacesStalledFlowToOnlyRunningFollower` and `replacesStalledFlowWithoutElection`.
