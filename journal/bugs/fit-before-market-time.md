# An ingress with a fast wall clock added 5 ms to every declared bound

Found by an independent model reviewer, when the system simulation first checked the width of bounds. It was shown only in
simulation.

**How it showed.** An ingress started on a host whose wall clock was 34 s ahead. 15 s later, its gateways with a reported
bound of 20 µs still had a declared bound of 5.02 ms.

**Cause.** The leader's fit arrived before the ingress had market time, and was dated by the wall clock. A worker adds
`max_window` until 1 s after its first fit, so that period grew by the wall clock's error. By reading, a slow wall clock
skipped the period instead, and left bounds too narrow while workers could disagree.

**Fix.** `IngressWorker` keeps the latest fit, and applies it once it has market time.

**Other attempts.** Ignoring such a fit also passed, but lets the worker take logons for up to 600 ms without the market
offset.

**Test.** `EarlyMarketFitTest`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
