# The Python participant left the only live relay

Found by an independent model tester of the clients.

**Symptom.** With one relay silent, a leader outage of 1.5 s interrupted the feed for 6.2 s.

**Cause.** A relay without a leader is degraded. `read_feed` closed its session first, and then waited 5 s for the silent relay.

**Fix.** The session continues until another relay has accepted a logon. The cost is a second session during a move. A client
that has not yet located its start still leaves first.

**Test.** `test_keeps_degraded_relay_until_another_accepts_logon`
