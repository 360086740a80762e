# The paused target of an expired transfer deposed the leader

Found by an independent model tester of the log, by reading, and reproduced in the simulation.

**Symptom.** A transfer to a paused follower timed out. When the follower continued, it started an election.

**Cause.** It obeyed a `TimeoutNow` of any age.

**Failed attempt.** The target first asked the leader for a pre-vote, which the leader granted only during the transfer. An
independent model tester of that change found that a transfer over a round trip of 60 ms then always timed out. A leader
without space that accepted no inbound connections also retried for ever, with its appends blocked. Both are worse than one
needless election, so we undid it.

**Fix.** The leader sends `CancelTransfer` when a transfer times out. A follower that has just been paused, or has not heard
the leader, for half of `election_timeout` reads its backlog for as long again before it obeys. It drops a `TimeoutNow` whose
connection has closed, since the cancellation would be lost. No transfer needs a further round trip.

**Cost.** A transfer just after such a gap starts up to half of `election_timeout` later. The log messages have version 3.
A follower that is paused between its decision and its vote requests still starts an election, as any candidate does.

**Tests.** In `ElectionLivenessTest`: `pausedTargetOfExpiredTransferDeposesNobody` and
`partitionedTargetOfExpiredTransferDeposesNobody`. `transfersToFollowerWhoseRoundTripExceedsElectionTimeout` guards against
the failed attempt.
