# The successor of a throttled gateway was locked out

Found by an independent model tester of the clients.

**Symptom.** A gateway left its firm's quota of 4 million outcomes unconfirmed. Its successor submitted one order at once, and was disconnected
as `THROTTLED` after every logon. The order had no outcome after 45 to 60 s, and most earlier outcomes stayed undelivered.

**Cause.** A partial confirmation never reached the log, so each resend started at the same block. Logging it when a session ends fixed
`submit` at 50 and 5 Mbit/s, but Python still stayed at 1.9 million outcomes for 50 s. Its confirmation
[waited for its outstanding order](python-gather.md), which the service accepts only after that confirmation. The `THROTTLED` message
that ends this wait was behind the resent outcomes, and was discarded with the connection's queue.

**First fix.** A predecessor's outcomes have no future that a combinator could withhold, so the gateway confirms them once `on_missed_outcome`
has returned. Its own outcomes wait as before. In three runs, Python had all outcomes and that of its order within 10 s.

**Failed attempts.** None.

**Cost.** Eight more callbacks of the event loop for each message with a predecessor's outcomes.

**What it left.** The ingress still ended each session until the backlog was confirmed, and the waiting order was refused as `WINDOW_CLOSED` in every run.
At 1 Mbit/s, `submit` still lacked 853,001 outcomes at its timeout of 120 s. Whether it was slow or stalled is not known.

**Fix.** [A sequence limit](../confirmation-limit.md) replaces the disconnect, so the order is stamped only once it can be sent. `submit` and
Python first wait for the earlier outcomes, with a timeout that each message restarts.

**Tests.** `SequenceLimitTest` and `python/tests/test_successor.py`.
