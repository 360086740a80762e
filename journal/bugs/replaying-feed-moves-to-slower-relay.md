# A Python feed with a backlog moves to a slower relay

Found by an independent model tester of the clients.

**Symptom.** The relay in use trails the leader by 50 ms, and the link into the only other reachable one carries less than the feed. A reader that starts 4.5 s behind
moves there, and stalled for 1.1 to 3.1 s in three runs. Nothing is lost.

**Cause,** by reading. `check_takeover` takes `replayed` as evidence that the relay in use is behind, but the flag is also set when only the client is.

**Attempts.** Never leaving one slow relay for another avoided it, but [let a feed fall behind without limit](feed-stays-on-slower-relay.md), which is worse.
Comparing the two relays' live ends has not been tried.

**Fixed** by [the endpoint selector](../endpoint-selector.md). The two relays' positions are compared with each other, and the flag `replayed` decides nothing.

**Test.** `test_replaying_feed_keeps_slow_relay_that_is_ahead`.
