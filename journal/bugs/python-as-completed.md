# On newer Python, outcomes were confirmed before `as_completed` returned them

Found by running the client's tests on Python 3.14, and by an independent model tester of the clients, who lost 15 of 20 outcomes on 3.13.

**Symptom.** The gateway confirmed an outcome that `as_completed` had only queued, so a kill could lose it.

**Cause.** The future recognizes the callback of `as_completed` by its name, which changed after Python 3.12.

**Fix.** It recognizes both names. There is no cost.

**Test.** `test_confirms_no_outcome_that_as_completed_has_not_returned` failed on 3.14, and passes on 3.11, 3.12 and 3.14. CI runs only 3.11.
