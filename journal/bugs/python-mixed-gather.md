# Outcomes were confirmed while a `gather` waited for something else

Found by an independent model tester of the clients.

**Symptom.** With `gather(*order_futures, other_task)`, a kill before `other_task` ended lost 20 of 20 outcomes.

**Cause.** A confirmation waited only for the gateway's own outstanding orders, which were assumed to be all that a combinator can wait for.

**Fix.** A future knows whether a `gather` or `wait` that has not returned holds its outcome, at any depth, and is not confirmed meanwhile.
The first version gave up after 3 s, to avoid the ingress's confirmation timeout, and still lost 20 of 20 after a wait of 32 s. Now it loses none.
Passing them to `on_missed_outcome` at that time was rejected, because the application would get them twice.

**Cost.** A basket is confirmed up to one round trip later. While a combinator withholds an outcome for over 5 s, the ingress disconnects the
gateway every 5 s, as it does a Java client with a `getConfirmationLimit`. In those 32 s, 23 of 10,970 other orders were refused as `WINDOW_CLOSED`,
against none before.

**Test.** `test_confirms_no_outcome_while_combinator_waits_for_other_awaitable` and `test_confirms_outcome_once_mixed_gather_has_ended`
