# The paused target of an expired transfer deposed the leader

Found by an independent model tester of the log, by reading, and reproduced in the simulation.

**Symptom.** A transfer to a paused follower timed out. When the follower continued, it started an election.

**Cause.** It obeyed a `TimeoutNow` of any age.

**Fix.** It first asks the leader for a pre-vote, which the leader grants only during the transfer.

**Cost.** A transfer takes one more round trip.

**Test.** `ElectionLivenessTest.pausedTargetOfExpiredTransferDeposesNobody`.
