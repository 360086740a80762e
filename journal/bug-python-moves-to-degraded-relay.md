# The Python participant moved to a relay without a leader

Found by an independent model tester of the clients, after the [previous fix](bug-python-leaves-only-live-relay.md).

**Symptom.** With the other relay cut off from the replicas, a leader outage of 1.5 s interrupted the feed for 3.2 s, against 1.6 s in Java.

**Cause.** A client of a degraded relay moved to any relay that accepted its logon, and then had to stay there for 2 s.

**Fix.** It moves only once the other relay has echoed a probe without `relayDegraded`, and otherwise tries again after 0.5 s.
The interruption is now 1.6 s. A [later fix](bug-feed-stays-on-cut-off-relay.md) also accepts a slow relay that has a later batch.

**Cost.** A move waits for a heartbeat. When the active relay was cut off, the interruption was 1.40 s instead of 1.35 s, in one run.

**Test.** `test_keeps_degraded_relay_while_other_is_degraded`
