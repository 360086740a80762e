# A `wait` that raised for an argument stops confirmations

Found by an independent model tester of the clients, on Python 3.11. **Open;** no fix has been attempted.

**Symptom.** The application catches the `AttributeError` of `asyncio.wait([future, None])` and keeps `future` without reading it.
The gateway then confirms nothing, although it should after 3 s, and the ingress disconnects it after 5 s.

**Cause.** `wait` adds its callbacks before the `try` block that removes them, so `_combinator_count` never drops, and the outcome counts as
withheld by a running combinator. The [fix for `gather`](bug-python-gather-rejects-argument.md) does not cover `wait`.

**Test.** `test_keeps_confirming_after_wait_rejects_argument` in `python/tests/test_tracked_future.py`, an expected failure
