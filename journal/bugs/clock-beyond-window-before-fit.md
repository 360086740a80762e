# A worker without a market fit accepted clocks that were up to 1 s out

Found by an independent model tester of the clocks, by reading.

**Symptom.** For about 0.6 s after a worker's first logon, or after an empty market, a clock between `max_window` and 1 s out traded. It was then refused.

**Cause.** The worker allowed for any market offset up to 1 s. The leader only elects one within `max_window` of market time or of the replica hosts' wall
clocks, and the worker knows both.

**Fix.** Without a fit, a clock must be within `max_window` of one of those two.

**Cost.** If the firms' consensus is itself milliseconds from both, a clock beyond it is refused until the fit arrives. No bound or correction changes.

**Tests.** `MarketUncertaintyTest.clockBeyondWindowIsRefusedBeforeFirstFit` and `clockNearMarketTimeOrUtcTradesBeforeFirstFit`.
