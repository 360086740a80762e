# `BilbrookFrequentElections` fired after a restore

Found by an independent model tester of the operator's tools.

**Symptom.** One election after a restore raised the alert.

**Cause.** The rule took the range of the term, which a restore or forced recovery raises by 1,000 or more.

**Fix.** It sums the highest term's increments below 1,000. A first version took the median of the replicas' sums, and
[missed crashed leaders](elections-alert-misses-crashes.md). There is no cost.

**Test.** `MonitoringTest.noAlertFiresNearItsCondition`
