# Open: a small signalled step gets orders refused when datagrams fall back to the stream

Found by an independent model tester, on real processes of an overloaded host. 0.4.0 has it too.

**Symptom.** A clock with a true report of 20 µs signals a step of 5 µs every 200 ms. In one run of 20 s, 2.1% of its orders were refused as `CLOCK_OUT_OF_RANGE`, and 0.3% in one of 0.4.0.
A clock with steps of 400 µs every 100 ms lost 3.0%. Clocks without steps had no such refusal, and neither had any clock in a run without datagrams.

**Cause.** `BoundHistory.recordStep` gives no bound to the orders that await an outcome at a step, whatever its size. A switch from datagrams to the stream resends like a new session, so its frame reports that history, and the ingress refuses the frame's orders.

**Fix.** None was attempted. A firm that steps its clock often can turn datagrams off.

**Test.** `ResendAfterStepTest`, an expected failure with a control. One step of 5 µs and 2 ms of lost datagrams refuse 7 orders. A similar case refused none without the call of `recordStep`, which confirms the cause.
