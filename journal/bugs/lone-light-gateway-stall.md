# Open: a light gateway's stall within `max_window` refuses its order

Found by a developer (a model) while it [traced late refusals](punctual-orders-refused-without-fault.md). The manual promised that a stall of up to `max_window` refuses nothing.

**Symptom.** A gateway that sends on demand stalls alone, between a stamp and its frame, for more than twice `slack`. That order is refused as `WINDOW_CLOSED`.

**Cause.** Such a gateway sends no regular frames, so a slot cannot tell its stall from its silence, and waits a fixed time for it.

**Attempt.** None was built. [Waiting `max_window`](light-gateways-in-repeated-stalls.md) would add up to 3 ms to every order of a crowded market, and as much to what backdating gains.

**Test.** `LightGatewayStallTest.refusesNothingInStallOfLoneGatewayWithinMaxWindow` is an expected failure.
