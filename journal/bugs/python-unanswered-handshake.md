# An unanswered TLS handshake ended a Python client

Found by a model tester. It was a regression of [TLS resumption](../endpoint-selector.md), and never released.

**Symptom.** After one attempt at a paused node, the next connection raised `ValueError("i2d() failed")`, which ended the gateway or the feed.

**Cause.** Each connection read the session of the previous one, which fails while that handshake is incomplete.

**Fix.** The session comes from the last connection whose handshake completed.

**Test.** `test_resumes_session_after_unanswered_handshakes`
