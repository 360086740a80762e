# `BilbrookTradingHalted` kept firing after `resume`

Found by an independent model tester of the operator's tools.

**Symptom.** A follower was partitioned during a halt, and was still scraped. The alert fired while the market traded.

**Cause.** The alert and the dashboard took the maximum over all replicas.

**Fix.** They use the leader's value, and the others' only while no replica leads.

**Cost.** Operators must load the new rules and dashboard.

**Test.** `MonitoringTest.noAlertFiresNearItsCondition`.
