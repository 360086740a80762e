# Good clocks are moved beyond their true reported bounds

**Open.** Found in benchmark runs.

**Symptom.** `faults.toml` inverted 16.6 million pairs of honest orders beyond their reported bounds, and `two-failovers.toml` 153,482. The declared bounds held.

**Cause.** Not established for those runs. The test shows one cause: a worker's only firm is corrected for an error of the worker's own market time.

**Test.** `KnownClockIssuesTest.errorOfMarketTimeDoesNotMoveGoodClockBeyondItsReport`, an expected failure.
