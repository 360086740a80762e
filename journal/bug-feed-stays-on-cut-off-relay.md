# A feed stayed on a cut-off relay while the other relays were slow

Found by an independent model tester of the clients. It is **open in Java**, and in Python if the slow relay trails the leader by over 1 s.

**Symptom.** A feed stayed on a relay that was cut off from the replicas for the whole outage, with no batch and no error,
if every other relay that the firm could reach was excluded as slow but still delivered. In Python this was a regression of
the [previous fix](bug-python-moves-to-degraded-relay.md).

**Cause.** `relayDegraded` means both "slow" and "no leader". `_connect_other_relay` in Python and
`ParticipantClient.runCandidate` in Java closed every candidate session with that flag.

**Fix in Python.** The client sends a degraded candidate a `Locate` for the live end, which only a relay with a leader answers.
It moves if the reply shows a batch that the active session lacks, or if that session is stalled. The protocol is unchanged.
In an outage of 16 s, with 50 ms of delay on the other relay's link, the interruption was 1.1 and 2.0 s in two runs, against 15.7 s without the fix.
With the other relay cut off, leader outages of 0.4 to 3 s still interrupt the feed for as long as in Java, within 0.01 s.

**Cost.** A candidate without a leader takes 1 s to reject the `Locate`, so the next endpoint is tried after 1.1 s instead of 0.5 s.
A relay that trails the leader by more than 1 s also rejects it, so the feed does not move there: with 1.5 s of delay it stayed for the whole outage.

**Java** needs the same request in its candidate session, which has not been written.

**Tests.** `test_moves_to_degraded_relay_once_it_has_later_batch`, `test_moves_from_stalled_relay_to_degraded_relay_with_leader`,
and the expected failures `test_moves_to_relay_that_rejects_locate_once_it_supplies_next_batch` and `CutOffRelayTest.movesToSlowRelayThatStillDelivers`.
