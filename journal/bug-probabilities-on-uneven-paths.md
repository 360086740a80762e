# Published probabilities are miscalibrated on uneven paths

**Open.** Found in simulation; see [path asymmetry](path-asymmetry.md).

**Symptom.** Published probabilities were off by 0.09 to 0.35.

**Cause.** An uneven path with its peers' round trip is taken for clock error, and the published distribution is too narrow for the wrong correction.

**Test.** `KnownClockIssuesTest.publishedDistributionCoversErrorOnUnevenPath`, an expected failure.
