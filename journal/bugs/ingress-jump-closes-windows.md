# A forward jump of an ingress's clock refused punctual orders

Fixed. Found by a model, while testing [the refusal reason after such a jump](good-clocks-refused-as-out-of-range.md) on real processes.

**Symptom.** Six gateways sent 500 orders a second each. Five of six jumps of 50 ms refused 115 to 172 orders as `WINDOW_CLOSED`, all stamped within about 70 ms of the jump.
In 0.3.0, five of six refused 124 to 151. No order was inverted.

**Cause.** `IngressWorker` closed slots by the jumped clock until the node detected the jump, so the handover held the horizon only at that later time.

**Fix.** The worker closes slots by a `VerifiedClock`. We had avoided that because windows would lag for up to 10 ms after every real stall of over 2 ms. That cost was mostly paid already:
after such a stall, no gateway is late for 10 ms, so that it can resend lost datagrams. Only a worker that awaits no gateway now lags where it did not before.

That alone still refused four orders after jumps of 50 ms and 2 s. The worker defers the orders of a session whose probe is out of range, and its slots closed meanwhile, so those orders were late when they were resent.
No slot now closes while a gap and such a probe are both unverified. A firm cannot cause that alone, since it needs the gap.

**Test.** `LostMarketTimeTest.forwardJumpOfIngressClockRefusesNoOrder`, with seven jumps of 0.3 ms to 2 s. Three of them refused orders before the fix.
