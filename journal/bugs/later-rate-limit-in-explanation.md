# `orders` explained a refusal with a later rate limit

Found by an independent model tester of the operator's tools. In a log of 0.1.0, a firm that exceeded 40 orders a second
was said to have exceeded 5,000, the limit that was set afterwards.

**Cause.** A search that starts within the log took the next registry for the one that each segment repeats, or else the
snapshot's. Both can be later changes, above all in a log of 0.1.0, which repeats none.

**Fix.** A later registry still names the firms. The limit comes from the last registry before the refusal, for which
the search reads earlier segments when it first needs to. If retention has deleted that, the explanation has no figure.

**Cost.** In a log of 0.1.0, explaining a rate limit reads back to the last change of a firm.

**Test.** `HistorySearchTest.refusalHasRateLimitOfItsTime`.
