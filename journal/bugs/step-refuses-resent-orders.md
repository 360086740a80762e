# A small signalled step got resent orders refused

Partly fixed. Found by an independent model tester, on real processes of an overloaded host. 0.4.0 has it too.

**Symptom.** A clock with a true report of 20 µs signals a step of 5 µs every 200 ms. In one run of 20 s, 2.1% of its orders were refused as `CLOCK_OUT_OF_RANGE`, and 0.3% in one of 0.4.0.
A clock with steps of 400 µs every 100 ms lost 3.0%. Clocks without steps had no such refusal, and neither had any clock in a run without datagrams.

**Cause.** `BoundHistory.recordStep` gave no bound to the orders that awaited an outcome at a step, whatever its size. A switch from datagrams to the stream and a handover resend such orders, and the ingress refused them.

**Fix.** Within a session, the ingress has a probe from each side of a single step, as in any other frame. Such a resend therefore reports only the largest bound of its orders.
The ingress also widens the bracket by the report in a session's first frame, and after two steps between its probes, since a backlog's report includes a large unsignalled step.

**Failed attempt.** The first fix reported the largest bound, plus the step, plus 1 ms, also in a new session. An independent model tester found two regressions on real processes.
The wider report hid [a repair](strict-bounds-at-repair.md) in strict mode, which inverted 2,559 pairs. A clock without a report that was 3 ms fast got a false one, and was flagged.

**Still refused:** orders that are resent across two steps, and a new session's backlog across any step.

**Rejected without building it.** A new session could keep its report across one step that is no larger than that report, which widens nothing. But the new ingress has no probe from before the step, so it cannot
[lower the earlier stamps](strict-bounds-at-repair.md), and in strict mode a backward step would raise later orders beyond a narrowed report. The client cannot limit this to forward steps:
over a gap of 20 ms between two readings, its allowance for drift hides a step of 20 µs and its sign. A safe fix needs the last probe of the previous session in the first frame, and so a change of the protocol and of both clients.

**Tests.** `ResendAfterStepTest`, and `BoundHistoryTest` for the regressions. `handoverAfterSmallStepRefusesNoOrder` is an expected failure.
