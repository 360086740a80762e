# Outcomes that a combinator had left unread were confirmed at once

Found by an independent model tester of the clients.

**Symptom.** After `wait` had returned early, `wait_for(shield(future))` had timed out, or a `gather` had completed that nothing awaited yet,
a kill 0.5 s later lost 9 of 10 outcomes.

**Cause.** A future counted as observed as soon as a combinator added its callback.

**Fix.** It counts as observed once it is read, or a `wait` returns it. The future of a `gather` must be observed too. This replaces the special
case for [`as_completed`](python-as-completed.md).

**Cost.** Such a future that the application keeps and never reads delays confirmations by 3 s.

**Test.** `test_confirms_no_outcome_that_combinator_has_left_unread`, and `test_confirms_basket_once_it_is_complete`, which had
expected the confirmation of an unread `gather`.
