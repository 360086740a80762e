# A timeout around `gather` lost outcomes, and a late `cancel` repeated them

Found by an independent model tester of the clients.

**Symptom.** With `asyncio.timeout` around `gather`, about 100 of 4,000 outcomes reached neither the task nor `on_missed_outcome`.
A program that awaited 100 futures in turn and then cancelled them got 189 outcomes.

**Cause.** `gather` reads every result one iteration before its task resumes, and a cancellation in between does not reach the futures.
Awaiting a future that is already resolved bypasses the overridden `result`, so its outcome counted as unread.

**Fix.** When `gather` reads an outcome, the future checks just before the task's wake-up whether that task has been
cancelled since, and then reports the outcome as missed. `__await__` calls `result`.

A second tester then got outcomes twice. The check had also covered `shield`, `wait` and futures with a callback of the application,
and now does not. Under `wait_for`, a `gather` of resolved futures ignored its cancellation, so a future that reports its outcome as missed now accepts it.

**Open.** The check watches the task that called `gather`, since `asyncio` has no public way to find the task that awaits it. If another task
does, or the `gather` is inside another combinator, a cancellation in that iteration leaves the outcome only in its future.
`test_delivers_outcome_of_another_tasks_gather_under_timeout` is expected to fail.

**Cost.** One more callback for each gathered outcome.

**Tests.** `test_delivers_basket_once_if_gathering_task_is_cancelled` and `test_reports_no_missed_outcome_after_await_of_resolved_future`
in `python/tests/test_confirmation.py`
