# The Python feed waited without limit for its start

Found by an independent model tester of the clients, by reading.

**Symptom.** `read_feed` from a sequence number or the live end neither changed relays nor raised `TimeoutError` while its relay sent
only heartbeats, as one does that has had no leader since its start.

**Cause.** `locate_sequence` waited for the reply outside the loop that checks the deadline and the relay's health.

**Fix.** It checks both after each message.

**Cost.** A feed that starts during an outage longer than its `timeout_s` now raises `TimeoutError`, where it used to wait for the service.

**Test.** `test_feed_timeout.py`, `test_times_out_if_no_relay_locates_start`.
