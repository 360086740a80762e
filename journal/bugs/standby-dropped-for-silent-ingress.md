# A gateway closed its standby connection to retry a silent ingress

Found by an independent model tester of the clients.

**Symptom.** With the preferred one of three ingresses silent, stopping the second got orders of every Python gateway refused.

**Cause.** Every 5 s, both clients moved their only standby link to the preferred worker, and had none until that attempt timed out.

**Fix.** A third link tries the preferred worker, and replaces the standby link only once it is accepted.

**Cost.** One more connection during each attempt.

**Test.** `PreferredRetryTest`, and `test_keeps_standby_while_preferred_worker_is_retried` in `python/tests/test_standby.py`
