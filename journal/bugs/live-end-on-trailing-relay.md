# A feed cannot start at the live end on a relay that trails the leader by over 1 s

Noticed by a model during [the fix of a related bug](feed-stays-on-cut-off-relay.md).

**Symptom.** A client without a position or start sequence number gets no batch if every relay that it can reach trails the leader by over 1 s, although those relays still deliver.
It retries until its timeout. A start sequence number or a saved position avoids the wait for the live end.

**Cause.** `FeedStream` answers a `Locate` of the live end only after a message that the leader sent after the logon, and rejects the session as `UNAVAILABLE` after `MAX_LIVE_END_WAIT_NS`.
Each new session starts that wait again.

**Options.** The relay could wait for as long as it has a leader, but the rejection is also what sends a starting client to a healthy relay.

**Fixed** by [the endpoint selector](../endpoint-selector.md). The relay now waits for the leader without a limit. The client no longer needs a rejection to find a healthy relay.

**Test.** `CutOffRelayTest.startsAtLiveEndOnRelayThatTrailsLeader`.
