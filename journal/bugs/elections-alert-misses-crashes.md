# `BilbrookFrequentElections` missed crashed leaders

Found by an independent model tester of the recent fixes.

**Symptom.** Four leaders were killed within two minutes, each for 10 s, and Prometheus raised no alert.

**Cause.** The fix for [the alert after a restore](elections-alert-after-restore.md) took the median of each replica's own
increments of the term. A crashed leader has no sample during the election that it causes, so the sums were 0, 2 and 4.

**Fix.** The rule sums the increments of the highest term that any replica had in the last ten minutes. That series has no
gap while replicas are down, and does not fall when one is wiped. The cost is a range query in each step of the subquery.

**Test.** `MonitoringTest.countsElectionsAfterLeaderCrashes`
