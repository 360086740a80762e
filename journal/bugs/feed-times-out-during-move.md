# A feed with a short timeout ended during its move to a healthy relay

Found by an independent model tester of the clients. It is a regression of [an earlier fix](live-feed-ignores-timeout.md).

**Symptom.** The feed's relay was cut off, its first backup was silent, and the third relay was healthy. `tail --timeout 4s` and `read_feed(timeout_s=4)`
timed out with 50 of about 1,050 records.

**Cause.** `noLeader` started the timeout, but the move's attempt at the silent relay kept its 5 s.

**Fix.** A move's attempt has at most half of the timeout. In Java this applies until the first session ends, after which an attempt starts with `idleTimeout` anyway.
In Python it applies if there is a second backup.

**Cost.** With a timeout below 10 s, a move abandons a relay whose logon takes over half of it. A timeout of 5 s or less still covers only one silent backup.

**Tests.** `CutOffRelayTest.movesWithinShortTimeoutIfOneBackupIsSilent`; `test_moves_within_short_timeout` in `python/tests/test_feed_timeout.py`
