# A feed falls behind on a slow relay, although another slow one keeps up

Found by an independent model tester of the feed. In Python it was a regression of [an earlier fix](python-moves-to-degraded-relay.md).

**Symptom.** The link into the relay in use carries less than the feed, and the only other reachable relay is excluded for a delay of 50 ms.
The feed falls behind without limit or error: by 26 s after 35 s. Nothing is lost.

**Cause.** Both relays set `relayDegraded` without `noLeader`, and neither `RelaySession._is_better_than` nor `ParticipantClient.runCandidate` left one such relay for another.

**Fix in Python.** A slow candidate with a leader is also eligible if the relay in use sets `replayed`, or if `Locate` returns a live end beyond the client's
position. `Locate` alone is not enough, since a relay that trails the leader by over 1 s rejects it. The candidate still takes over only at a key or a confirmed live end.

**Cost.** While every reachable relay is slow and replays, a Python client moves about every 2 s.

**Attempts in Java.** None. `RelayMove` undoes a move by the growth of the lag while replaying, so the same rule needs more testing there.

**Fixed** by [the endpoint selector](../endpoint-selector.md). The relay in use misses the position that the standby reported, and so is behind, whether or not both are draining.

**Test.** `CutOffRelayTest.leavesSlowRelayThatFallsBehind`.
