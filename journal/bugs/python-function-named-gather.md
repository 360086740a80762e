# An application's `gather` or `_wait` was taken for that of `asyncio`

Found by an independent model tester of the clients, in the fix for [mixed `gather` calls](python-mixed-gather.md).

**Symptom.** In an application function named `gather`, `future.done()` raised `KeyError`. Removing a callback that was defined in a
function named `gather` or `_wait` confirmed an outcome that `asyncio.wait` still withheld.

**Cause.** Frames and callbacks were recognized by their qualified names alone.

**Fix.** Their module must also be `asyncio.tasks`. The cost is one more comparison after a name has matched.

**Test.** `test_application_function_named_gather_can_call_done` and `test_application_function_named_wait_does_not_end_combinator` in
`python/tests/test_tracked_future.py`
