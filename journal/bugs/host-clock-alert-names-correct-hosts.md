# `BilbrookHostClockWrong` named the correct hosts

Found while the runbooks were followed with most replica clocks wrong; see operator-checks.md.

**Cause.** The rule compared each host with the median of the replica hosts, which two wrong hosts decide.

**Fix.** It compares each host with the median of all scraped nodes. Nothing inside the cluster can show the error if most of
those are equally wrong; `BilbrookClocksRefused` then fires on the firms' clocks. There is no cost.

**Test.** `MonitoringTest.noAlertFiresNearItsCondition`. The input of `everyAlertFiresOnlyAfterItsFault` had a single host, and
gained two correct ones.
