# A slow service excused its own refusals in `bench`

Found by an independent model reviewer of the checker.

**Symptom.** Runs of the full job that refused 20% of the orders are void instead of failed. A run that refuses under 5% in this way exits with 0.

**Cause.** `PunctualOrderCheck` takes an acknowledgement of 30 ms for evidence of a backlog, and excuses every `OVERLOADED` near it, also on an idle host.

**Fix.** Slow acknowledgements excuse `OVERLOADED` only under `--allow-overload`. `ServedShareCheck` fails a run in which no stall explains 5% of refusals or 1% of backpressure. Only an explained shortfall is void.

**Test.** `ExemptionLimitTest.slowServiceThatRefusesFifthOfOrdersOnIdleHostFails` and `backpressureFailsRunUnlessStallExplainsIt`.
