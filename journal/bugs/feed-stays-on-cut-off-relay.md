# A Java feed stayed on a cut-off relay while the other relays were slow

Found by an independent model tester of the clients.

**Symptom.** A feed stayed on a relay that was cut off from the replicas for the whole outage, with no batch and no error,
if every other relay that the firm could reach was excluded as slow but still delivered.

**Cause.** `relayDegraded` meant both "slow" and "no leader", and `ParticipantClient.runCandidate` closed every candidate session with that flag.

**Failed attempt.** In Python, [asking the candidate for its live end](python-moves-to-degraded-relay.md) helped only while that relay trailed the leader by less than 1 s.

**Fix.** `Key` and `Heartbeat` have the further flag `noLeader`. The client closes a candidate that sets it, and keeps a slow one while
its own relay sets it. A candidate still takes over only with a batch or a confirmed live end, so a relay that notices the leader's failure late gains no clients.

The longest interruption in a partition of 12 s, with real processes on loopback, by the one-way delay of the only other reachable relay:

| | 50 ms | 1.5 s |
|---|---|---|
| Before | 12.0 s | 12.0 s |
| After | 2.1, 2.3 s | 2.0 to 2.6 s |

**Cost.** One unused bit of `FeedFlags`, which clients of 0.2.0 ignore, so the feed protocol keeps its version. On the slow relay, deliveries are late.

**Limit.** A relay that trails the leader by over 1 s still rejects a `Locate` of the live end, so a client without a position cannot start there.

**Tests.** `movesToSlowRelayThatStillDelivers`, `staysOnSlowRelayUntilPartitionEnds` and `keepsRelayDuringLeaderOutage` in `CutOffRelayTest`
