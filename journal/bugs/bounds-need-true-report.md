# Open: two cases break a declared bound unless the clock's report is true

The guarantee asks only for honest stamps. An independent model that listed the promises found that two other pages ask for more.

**Symptom.** Without a true report, an honestly stamped order can lie outside its declared bound, and so out of true order.

| Case | Cause |
|---|---|
| The gateway logs on between a jump of its ingress's clock and the next time probe's answer, or no probe was answered for 3 s | [The allowance for a jump](ingress-jump-breaks-declared-bounds.md) needs a bracket from before it. The error is [at most the jump](../../docs/concepts/limits.md#market-time-between-probes) |
| Its stamps are noisier than its recent probes | The bound takes the clock's jitter from the probes. This case is from reading |

**Fix.** None was attempted. A new session's bounds could stay wide until a time probe has returned.

**Test.** `UnverifiedJumpTest.declaredBoundCoversJumpBeforeLogon`, an expected failure, shows the first case.
