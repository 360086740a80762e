# A clock with rare outliers left its bounds, and was never flagged

**Found** by an independent model tester of the clocks.

**Symptom.** One reading in 100 was 1 ms out, with no reported bound. Bounds fell to 134 µs, and 27 pairs were inverted in 30 s.

**Cause.** The jitter model caps and omits outliers, so that a step does not widen it, and the bound forgot an outlier by 2% a probe.

**Fix.** `OutlierModel` keeps the size and rate of outliers that were not steps. The causal bound covers twice their size, and their deviation
counts for `HIGH_DEVIATION`. Both move to the next session, and end after 16 mean intervals without an outlier.

**Cost.** One outlier of 20 µs or more widens its own gateway's causal bound for up to 4,096 probes. No bound can cover a stamp before any probe has shown an outlier.

**Test.** `ReadingOutlierTest`.
