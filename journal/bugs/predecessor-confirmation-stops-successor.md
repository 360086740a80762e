# A predecessor's confirmation stopped its successor

Found by an independent model tester of the clients. It was a regression of [logging partial confirmations](outcome-backlog-restarts.md).

**Symptom.** A new client lost its connection while it received its predecessor's outcomes. Its next logon skipped some, so it stopped as `REJECTED`.
No outcome was lost, because the predecessor had confirmed them.

**Cause.** The predecessor's confirmation reached the log after the successor's first logon, in two ways.

- A paused ingress reported it late. The leader accepted any worker's report while the gateway had no session.
- It was too small for a record of its own, so the leader kept it in memory, and the successor's first order logged it.

**Fix.** A report names its client, and the leader accepts only that of the latest. When another client logs on, the leader discards the unlogged
confirmation. This replaces two checks of sessions, one in the worker and one in the leader.

**Failed attempts.** Those two checks.

**A regression,** found by an independent model tester of the fix. The quota used the discarded value too, so the successor in a firm beyond its quota was throttled,
and 7 of 30 orders were refused. The quota now keeps that value. `UnconfirmedOutcomeTest` covers it.

**Cost.** A report has 8 more bytes for each gateway.

**Tests.** `PartialConfirmationTest.ignoresLateConfirmationOfReplacedClientWhileGatewayHasNoSession` and `orderOfSuccessorLogsNoConfirmationOfPredecessor`.
