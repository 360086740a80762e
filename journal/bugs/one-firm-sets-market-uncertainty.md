# One firm's report set every other firm's bound

**Found** by an independent model tester of firms and bad input.

**Symptom.** An idle firm that reported a bound of 2 s got 2,886 of 2,886 orders of two firms without a report refused as
`CLOCK_OUT_OF_RANGE`. A lone gateway with an echo of 0 did the same to the next firm's first 511 orders, after it had left.

**Cause.** If any gateway reported a bound, only reporters decided the market offset's uncertainty, refused ones included.
Every bound without a trusted report added it, without a limit. The leader sends no fit while nobody is logged on, so the last one stayed.

**Fix.**

- A gateway that is `BOUND_BEYOND_WINDOW` has no vote.
- One firm adds at most 250 µs to the others' bounds, and several at most `max_window`. Beyond that the uncertainty counts as
  [unproven](distant-logon-breaks-bounds.md), and the reporters' own bounds cover market time instead.
- A worker discards a fit that is over 3 s old if market time has moved against the hosts' wall clocks since. Before, market time
  that slewed in an empty market got every reporting clock flagged at its logon.

**Cost.** The only reporting firm gets the causal bound if its report and path together exceed 250 µs. The market fit has format version 4.

**Test.** `MarketUncertaintyTest`.
