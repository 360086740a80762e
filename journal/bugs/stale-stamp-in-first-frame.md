# A stale stamp in a session's first frame moved a fresh order ahead

Found by an independent model tester of the clients' record.

**Symptom.** A fresh order, followed by one that was stamped 2 ms earlier, got the earlier time with a declared bound of 24 µs.

**Cause.** A backlog from before the logon is exempt from the watermark's floor. The same condition also exempted it from the
[floor that earlier orders set](stale-stamp-after-refusal.md).

**Fix.** The backlog is exempt only from the watermark's floor. In a handover, a firm therefore cannot stamp an order before one that it has already resent.

**Test.** `LateOrderTest.raisesStaleStampInFirstFrameOfSession`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
