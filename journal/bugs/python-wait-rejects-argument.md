# A `wait` that raised for an argument stopped confirmations

Found by an independent model tester of the clients, on Python 3.11.

**Symptom.** The application caught the `AttributeError` of `asyncio.wait([future, None])` and kept `future` without reading it.
The gateway then confirmed nothing, although it should after 3 s, and the ingress disconnected it after 5 s.

**Cause.** `wait` adds its callbacks before the `try` block that removes them, so `_combinator_count` never dropped, and the outcome counted as
withheld by a running combinator. The [fix for `gather`](python-gather-rejects-argument.md) did not cover `wait`.

**Fix.** A running `wait` suspends its task on an internal future, which one that raised never awaits. A `wait` whose future has no callback and is not cancelled
counts as ended, so the outcome is treated like any unread one. Any other `wait` on the same future still withholds it.

**Cost.** The client depends on the name `waiter` in `asyncio.tasks._wait`, checked in the source of Python 3.11 and 3.14. With another name, the bug would return, but nothing would be confirmed early.

**Tests.** `test_keeps_confirming_after_wait_rejects_argument` and `test_running_wait_withholds_outcome_after_another_rejects_argument` in `python/tests/test_tracked_future.py`
