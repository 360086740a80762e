# A Java feed stays on a cut-off relay while the other relays are slow (open)

Found by an independent model tester of the clients.

**Symptom.** A feed stays on a relay that is cut off from the replicas for the whole outage, with no batch and no error,
if every other relay that the firm can reach is excluded as slow but still delivers.

**Cause.** `relayDegraded` means both "slow" and "no leader", and `ParticipantClient.runCandidate` closes every candidate session with that flag.

**Attempts.** None in Java. In Python, [asking the candidate for its live end](bug-python-moves-to-degraded-relay.md) helped only while that relay trailed the leader by less than 1 s.

**Test.** `CutOffRelayTest.movesToSlowRelayThatStillDelivers`, expected to fail
