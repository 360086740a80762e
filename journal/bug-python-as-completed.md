# Outcomes in the queue of `as_completed` were confirmed

Found by an independent model tester of the fixed clients.

**Symptom.** A loop over `asyncio.as_completed` that awaited something else between outcomes lost 15 of 20 when it was killed.

**Cause.** The callback of `as_completed` counted as [an observation](bug-python-gather.md), but only queues the future.

**Fix.** Such a future counts as unobserved until it is read, for up to 3 s. The callback is recognized by its name in Python 3.11.

**Cost.** None.

**Test.** `test_confirms_no_outcome_that_as_completed_has_not_returned` in `python/tests/test_confirmation.py`
