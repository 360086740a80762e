# A timeout around `gather` lost outcomes, and a late `cancel` repeated them

Found by an independent model tester of the clients.

**Symptom.** With `asyncio.timeout` around `gather`, about 100 of 4,000 outcomes reached neither the task nor `on_missed_outcome`.
A program that awaited 100 futures in turn and then cancelled them got 189 outcomes.

**Cause.** `gather` reads every result one iteration before its task resumes, and a cancellation in between does not reach the futures.
Awaiting a future that is already resolved bypasses the overridden `result`, so its outcome counted as unread.

**First fix.** When `gather` read an outcome, the future checked just before the wake-up whether the task that had called `gather` was
cancelled since. `__await__` calls `result`. A second tester then got outcomes twice, because the check also covered `shield`, `wait` and
futures with a callback of the application, and because a `gather` of resolved futures under `wait_for` ignored its cancellation.
The check also missed a `gather` that another task awaits, and a nested one, whose outcomes were lost for as long as its sibling was incomplete.

**Fix.** The check of the task is removed. When `gather` reads an outcome, its own future takes over the duty to report it, and behaves like
the outcome's future: if it is cancelled before anything has read it, its outcomes are missed. That holds at any depth.
`asyncio` has no public way to find a future's reader, so `tracked_future.py` inspects the calling frame and changes the class of
`gather`'s future. The tests pass on Python 3.11, 3.12 and 3.14. Before the fix, 51 of the 240 cases of the last test below failed.

**Cost.** One frame inspection for each outcome that is read without an awaiting task, and a dependence on three private names of `asyncio`.

**Tests.** `test_delivers_basket_once_if_gathering_task_is_cancelled`, `test_reports_no_missed_outcome_after_await_of_resolved_future` and
`test_delivers_each_outcome_of_cancelled_gathers_once` in `python/tests/test_confirmation.py`
