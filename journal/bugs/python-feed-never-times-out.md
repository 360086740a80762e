# `read_feed` never timed out between two stalled relays

Found by an independent model tester of the clients.

**Symptom.** The replicas died during a replay. With `timeout_s` of 5, the client was still waiting after 40 s.

**Cause.** Only a connection error started the timeout. With two degraded relays, the client moved between them before either closed its session.

**Fix.** A heartbeat that is neither live nor followed by a batch starts it too. There is no cost.

**Test.** `python/tests/test_feed_timeout.py`
