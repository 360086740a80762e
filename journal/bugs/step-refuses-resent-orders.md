# A small signalled step got resent orders refused

Fixed. Found by an independent model tester, on real processes of an overloaded host. 0.4.0 has it too.

**Symptom.** A clock with a true report of 20 µs signals a step of 5 µs every 200 ms. In one run of 20 s, 2.1% of its orders were refused as `CLOCK_OUT_OF_RANGE`, and 0.3% in one of 0.4.0.
A clock with steps of 400 µs every 100 ms lost 3.0%. Clocks without steps had no such refusal, and neither had any clock in a run without datagrams.

**Cause.** `BoundHistory.recordStep` gave no bound to the orders that awaited an outcome at a step, whatever its size. A switch from datagrams to the stream and a handover resend such orders, and the ingress refused them.

**Fix.** The resend reports the largest bound, plus the measured change of the clock's offset, plus 1 ms for the drift that this measurement discounts.
The bracket of the current clock does not describe those stamps, so the ingress widens it by the report in a session's first frame, and after two steps between its probes. The bound therefore holds under a false report too.

**Cost.** Orders that are resent across a step have bounds that are about 1 ms wider.

**Still refused,** because no reading describes the clock: an order between two steps without a reading, and a new session's backlog across a step if the clock has no report.
The Python client, which has no datagrams and counts only steps of over 20 µs, still refuses a backlog across a step.

**Test.** `ResendAfterStepTest`. Five of its six cases failed before.
