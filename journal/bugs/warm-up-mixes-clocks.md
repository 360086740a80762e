# The ingress's warm-up refused its own orders

Found by `IngressWarmUpTest`, after [a change of the estimator](stalled-probe-keeps-correction.md).

**Symptom.** The private market of the warm-up acknowledged only 62,000 to 83,000 of 96,000 orders, and refused the others as `CLOCK_OUT_OF_RANGE`. No real order was affected.

**Cause.** Its gateways stamped in virtual time, but their probes carried the host's real raw clock. Each probe therefore showed a step, and the estimator now applies steps while it holds a correction.

**A wrong guess.** We took it for a jump of a monotonic clock alone, and made the estimator reject a step that the bracket excludes. A test of that jump passed without the change, and the warm-up still failed once in two runs, so it was dropped.

**Fix.** The warm-up's raw clock is virtual too.

**Test.** `IngressWarmUpTest`, unchanged.
