# An overload's refusals named the clock

**Fixed.** Found by an independent model tester: in two overloads on four saturated cores, 16,305 orders of honest clocks were refused as `CLOCK_OUT_OF_RANGE`, beside 263,011 as `OVERLOADED`.
A run of `ramp.toml` on CPUs that other jobs shared had 193,899.

**Cause.** A worker that reads a probe over a second late sees as long a round trip, so the order's bound exceeds the limit of 1 s. The refusal is right, but its reason told the firm that its clock was wrong.
`ReadDelayTest` reproduces it by pausing a worker for 1.2 to 2.5 s before a session's first frame.

**Fix.** `ClockRangeCheck` keeps the read delay of the last two probes, which is the time since the worker last drained its sockets. If the bound less that delay is within the limit, the reason is `OVERLOADED`.
That also holds for refusals that are deferred until market time is verified. A clock beyond `max_window` still gets `CLOCK_OUT_OF_RANGE`. No decision to accept an order changed.

**Check.** One repeat of the tester's worse run, with the same options and seed, had 169,204 refusals as `OVERLOADED` and none of an honest clock as `CLOCK_OUT_OF_RANGE`. The read delay omits a frame's wait in the gateway's own buffers.
