# The paused target of an expired transfer deposes the leader (open)

Found by an independent model tester of the log, by reading, and reproduced in the simulation.

**Symptom.** A transfer to a paused follower timed out. When the follower continued, it started an election.

**Cause.** It obeyed a `TimeoutNow` of any age.

**Failed attempt.** The target first asked the leader for a pre-vote, which the leader granted only during the transfer. An
independent model tester of that change found that a transfer over a round trip of 60 ms then always timed out. A leader
without space that accepted no inbound connections also retried for ever, with its appends blocked. Both are worse than one
needless election, so we undid it.

**Test.** `ElectionLivenessTest.pausedTargetOfExpiredTransferDeposesNobody` is expected to fail.
`transfersToFollowerWhoseRoundTripExceedsElectionTimeout` guards against the failed attempt.
