# A stale order was raised to its gateway's watermark by any distance

**Fixed.** On two loaded CPUs, `every-fault.toml` once reported two `late_accepted` orders, 42 ms after its start. Each had a declared bound of 16.8 ms, and
followed an order that was at least 11.4 ms later.

**Cause.** An ingress refused an order only if its slot had closed. A worker that works through a backlog reads a gateway's watermarks before it closes their
slots, so an order far below its gateway's own watermark was still in an open slot. It was raised to the watermark, whatever the distance. Every other move is limited by `max_window`.

**Fix.** An order that precedes the watermark by more than `max_window` plus the clock's jitter is refused as `WINDOW_CLOSED`. A correction that has grown since
the watermark does not count. `LateOrderTest.refusesOrderMoreThanMaxWindowBelowOwnWatermarkInOpenSlot` failed before.

**Not confirmed:** that this caused the run's violations. The run kept no sample, and it is unknown how the benchmark's gateway would have stamped an order before its watermark.
A wrong guess was a cold clock's correction: 150 simulated cold starts, with pauses of up to 50 ms in gateways and workers, had no such inversion.
