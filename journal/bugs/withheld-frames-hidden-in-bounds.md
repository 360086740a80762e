# Firms that withheld frames gained beyond their declared bounds

Found by an independent model tester.

**Symptom.** Four firms withheld their frames for 50 ms, and then sent new orders with old stamps. These gained up to 50.1 ms beyond both declared bounds, which were about 50 µs.

**Cause.** A slot waits up to `max_shared_stall` for several late firms, and only a handover added its wait to the bound.

**Fix.** A bound is at least the order's age at arrival, less `max_window` or the gateway's usual wait. The frame's time in the socket buffer, by the kernel's timestamp, does not count.
That also covers the longer waits after an outage. On real processes the same orders have bounds of 43 ms, and gain at most 8.9 ms beyond them, which one firm can gain alone.

The first version subtracted the longest possible read delay. Its tester, a model, paused the ingress for 42 ms and gained 53 ms beyond the bounds again.

**What remains.** They keep their positions, because an order that a shared stall delayed has the same bytes and arrival time. Moving such orders later would misplace the honest ones by as much,
and refusing them [costs 0.1% of all orders](../window-closing.md) on hosts that stall. Neither was built.

**Cost.** Honest orders from a stall of over 5 ms have wider bounds. Without kernel timestamps, that includes a stall of the ingress.

**Tests.** `WindowTest.declaredBoundShowsHowLongSlotWaitedForFirmsThatWithholdFrames` and `declaredBoundShowsWithheldFramesAfterPauseOfWorker`.
