# A Python feed counted its own pause as the relay's stall

Found by an independent model tester of the clients. It is a regression of [an earlier fix](live-feed-ignores-timeout.md).

**Symptom.** `read_feed(timeout_s=8)` was paused for 10 s, from 2 s into a leader outage of 3 s. It raised `TimeoutError` when it resumed, 9 s after the leader had returned.

**Cause.** A heartbeat with `noLeader` set the deadline, and the next one, buffered during the pause, was compared with the current time.

**Fix.** A wait for a subscription's next message counts for at most 1 s, the session's silence timeout. The rest extends the deadline.

**Cost.** A real stall is reported later by the length of the pause. Unlike in Java, a pause while the client connects or locates its start still counts, as it did before the regression.

**Test.** `test_own_pause_is_not_stall_time` in `python/tests/test_feed_timeout.py`
