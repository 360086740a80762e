# `close` discarded orders that `submitUnstamped` had accepted

Found by an independent model tester of the fixes.

**Symptom.** In 11 of 12 rounds, the gateway's next client got no outcomes for them, and reused their numbers.

**Cause.** Such orders wait for a punctual frame, and the last frame of `close` did not count as one.

**Fix.** That frame stamps and carries them. None of 12 rounds then failed.

**Cost.** If that frame is late, they are refused as `WINDOW_CLOSED`.

**Test.** `GatewayClientTest.closeSendsUnstampedOrders`
