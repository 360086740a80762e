# `orders` explained a refusal with a limit that had just been raised

Found by an independent model tester of the operator's tools. Partly fixed.

**Symptom.** A firm sent 2,000 orders a second while its limit went from 100 to 1,000,000. Over 100 refusals cited 1,000,000.

**Cause.** An ingress applies a change only after its commit, so refusals under the previous limit follow the change in the log.

**Fix.** The explanation has the lowest limit of the preceding second, which a rate above any of them has exceeded. If a log of 0.1.0 has the previous limit in an older segment,
it has no figure. Reading back for that one failed `HistorySearchTest.readsOnlyNearTheRequestedTime`.

**Cost.** A search may read one more second of the log, in whole segments.

**Open.** By reading, a refusal that is logged over 1 s after the change still cites the new limit. The log does not say which limit the ingress applied, so no test of a stored log can show it.
Logging the registry's version with each refusal changes the stored outcomes, and was not tried.

**Test.** `HistorySearchTest.refusalAtChangeOfRateLimitNeverHasHigherLimit`.
