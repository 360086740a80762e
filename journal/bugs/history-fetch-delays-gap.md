# One firm's replay of old history delayed every firm's live feed

Found by an independent model tester of the feed. It was a regression of [the second request for old history](slow-link-holds-replay.md).

**Symptom.** With `history_rate_bytes` of 1 MiB and a replay in progress, live readers needed up to 1.4 s to recover from a gap of 0.3 s,
against 0.25 s without the replay.

**Cause.** A link has one request at a time. Once the followers' replies had taken 1 s, old history took the last idle link, the
leader's, and the gap waited for a reply of 2 MiB.

**Fix.** Old history bypasses a slow link only while at least two replica links are idle.

**Cost.** While only one other replica is connected, a slow link holds up a replay, as in 0.2.0.

**Test.** `CatchUpTest.fillsLiveGapDuringSlowReplayOfOldHistory`.
