# A `gather` that raised for an argument stopped the gateway

Found by an independent model tester of the clients, in the fix for [mixed `gather` calls](python-mixed-gather.md).

**Symptom.** The application caught the `TypeError` of `asyncio.gather(future, None)` and kept `future`. Three seconds after its outcome,
the gateway raised `AttributeError` internally and confirmed nothing more.

**Cause.** `gather` adds its callbacks before it creates its own future. `has_pending_combinator` assumed that this future exists.

**Fix.** A `gather` without a future counts as failed, so the outcome is treated like any unread one. There is no cost.

**Test.** `test_keeps_confirming_after_gather_rejects_argument` in `python/tests/test_tracked_future.py`
