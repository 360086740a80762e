# A light gateway's order was refused after a shared stall, because its linger time began late

Found by a developer (a model) while it tried to show [the late refusals of a quiet market](punctual-orders-refused-without-fault.md) in virtual time.

**Symptom.** A host with many gateways on demand stalls for 3 to 15 ms, for which the market should wait. An order that is stamped in the stall, and reaches the Java client's thread after it, is refused as `WINDOW_CLOSED`.

**Cause.** The protocol requires an order within `lingerNs` of its stamp, but the client counted from its submission. After a shared stall, slots stay open for one `slack` beyond the last late frame.
With 300 gateways on a worker the linger time is about 1.5 ms, so the order left after its slot had closed.

**Why it was hidden.** A gateway with sparse orders is told to send at once, from about its fourth order on, and the first attempts at a test used only such gateways. The earlier tests submitted before the stall.
The trigger thus needs one of a session's first orders, or a gateway that is light but not sparse.

**Fix.** The linger time runs from the stamp. The last probe relates the stamp to the monotonic clock, so the clock source is not read again. A step since that probe can only shorten the wait. Results have no window, and are unchanged.

A temporary simulation had 300 gateways on two threads, which stalled at random about 30 times a second, and 600 orders. Each cell is one run.

| A gateway's cost for a frame or reply; the longest stall | Refused before | After |
|---|---|---|
| 0; 6 ms | 7 | 0 |
| 13 µs; 6 ms | 19 | 0 |
| 26 µs; 6 ms | 3 | 0 |
| 13 µs; 15 ms | 12 | 0 |
| 26 µs; 15 ms | 6 | 3 |

Those three followed their own gateway's watermark. That simulation submitted from outside the thread, without an `OrderSupplier`, which explains it.

On real processes a model tester measured no gain: 105, 124 and 67 late refusals of about 45,000 orders, against 100, 91 and 92 before. Those runs may have missed the trigger.

**Test.** `LingerAfterStallTest.acceptsOrdersThatReachClientsAfterSharedStall` refused 36 and 22 of 60 orders before the fix, after stalls of 5 and 10 ms.
