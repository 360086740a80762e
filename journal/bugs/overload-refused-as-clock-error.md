# An overload's refusals can name the clock

**Open.** Found by an independent model tester: in two overloads on four saturated cores, 16,305 orders of honest clocks were refused as `CLOCK_OUT_OF_RANGE`, beside 263,011 as `OVERLOADED`.
A run of `ramp.toml` on CPUs that other jobs shared had 193,899.

**Likely cause.** A worker that reads its frames a second late sees as long a round trip, so the order's bound exceeds the limit of 1 s. The refusal is right, but its reason tells the firm that its clock is wrong.

**Not tried.** `OrderAdmission` could give `OVERLOADED` while the worker's own read delay explains the bound.
