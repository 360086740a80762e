# Market time drifted after the first replica restarted

Found by an independent model tester of the cluster under load.

**Symptom.** After some restarts of the first replica, market time ran 46 to 140 ppm from correct host clocks for up to 40 s.

**Cause.** A starting node estimates the reference's rate from a few cold probes. The first replica then becomes the
reference at once, and the limit of 2 ppm a second preserved the error of that estimate.

**Fix.** The current reference stays when an earlier replica returns. For one averaging period (10 s), a new reference applies the target rate without that limit. The target is its own
host's rate, which it measures without a network, if all hosts agree with that rate within the links' uncertainty.

**Failed attempt.** We first preferred the own rate also while a replica was down. A reference whose host then began to slew
kept 28 ppm, since the interval for the median included that value for good. The preference now needs all replicas. The
links' uncertainty falls with their age, from about 75 ppm after 4 s; a host that starts to slew within half a second of
another replica's failure can still leave an error of that size (25 ppm in virtual time) until the replica returns.

A second attempt let the first replica become the reference again, and needed only a majority's agreement. An independent
model tester of that change restarted it with a wall clock 100 ppm fast, which its cold links could not contradict: market time
ran 53 to 89 ppm fast for seconds.

**Cost.** In those 10 s, a change of most hosts' rate reaches market time without smoothing.

**Tests.** `keepsRateWhenFirstReplicaReturnsWithSlewingHost` and
 `TimeSynchronizerTest.keepsRateWhenReferenceRestartsWithUnevenFirstProbes` (83 ppm before the fix).
