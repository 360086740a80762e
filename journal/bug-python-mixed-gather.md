# Outcomes were confirmed while a `gather` waited for something else

Found by an independent model tester of the clients.

**Symptom.** With `gather(*order_futures, other_task)`, a kill before `other_task` ended lost 20 of 20 outcomes.

**Cause.** A confirmation waited only for the gateway's own outstanding orders, which were assumed to be all that a combinator can wait for.

**Fix.** A future knows whether a `gather` or `wait` that has not returned holds its outcome, at any depth, and is not confirmed meanwhile.
The ingress disconnects a gateway after 5 s without a confirmation, so this ends after 3 s, as for a future that nothing has read.

**Cost.** A basket is confirmed up to one round trip later.

**Test.** `test_confirms_no_outcome_while_combinator_waits_for_other_awaitable`
