# `bench` and `acceptance` pass a run that served nobody (open)

Found by a model's review of the checker.

**Cause.** The checker accepts every explicit refusal and every delivery that is marked late, and it does not require that a
quietly drifting clock is flagged. The shares of refusals and late deliveries are only figures in the report. No fix has been tried.

**Tests.** Two cases of `UnservedRunTest` are expected to fail.
