# A backlog of outcomes that needed over 10 s never arrived

Found by an independent model tester of the clients.

**Symptom.** A gateway left 1.5 million outcomes unconfirmed. At 1 Mbit/s, `submit --unconfirmed` received 735,001 of them and no more
in 60 s. The ingress disconnected it every 10 s, although it confirmed each outcome on arrival.

**Cause.** `SessionTable` required the confirmation of every outcome that it had queued, including those in transit. Without an order,
only a complete confirmation reached the log, so each session started at the same outcome.

**Fix.** Each check requires only the oldest unconfirmed outcome. A worker reports a session's confirmation when the session ends, and
the leader logs a partial one that covers at least 512 more orders. The same case now delivers all outcomes within 30 s. No format changes.

The report is [dropped if another client has logged on](predecessor-confirmation-stops-successor.md). That client
is owed every outcome from the one that its `LogonAccepted` names, and a client stops if a later logon skips any.

**Failed attempts.** None.

**Cost.**

- A gateway that confirms one outcome in 5 s keeps its session. [The quota](dropped-outcomes.md) and the limits on unread messages
  bound its memory, as they did when it logged on again.
- One small message at the end of a session, and a small record for a partial confirmation. Workers also report during a backlog, which
  can now cause such records.
- If an ingress crashes, its unreported confirmations are lost, and those outcomes are sent again.

**Test.** `PartialConfirmationTest`
