# A forward jump of an ingress's clock refuses punctual orders

Open. Found by a model, while testing [the refusal reason after such a jump](bug-good-clocks-refused-as-out-of-range.md) on real processes.

**Symptom.** Six gateways sent 500 orders a second each. Five of six jumps of 50 ms refused 115 to 172 orders as `WINDOW_CLOSED`, all stamped within about 70 ms of the jump.
In 0.3.0, five of six refused 124 to 151. No order was inverted.

**Probable cause.** `IngressWorker` closes slots by the jumped clock until the node detects the jump, so the handover holds the horizon only at that later time.

**Not attempted.** Closing slots by a `VerifiedClock` should prevent it. But after every real stall of over 2 ms, windows would then lag by that stall for up to 10 ms.
A relay avoids this cost by the time in the leader's latest key. An ingress cannot rely on outcomes for that, because the market stalls with it.

**Test.** `LostMarketTimeTest.forwardJumpOfIngressClockRefusesNoOrder`, an expected failure.
