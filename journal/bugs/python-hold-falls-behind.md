# A Python participant fell behind without limit under `trusted_hold`

Found by an independent model tester of the clients.

**Symptom.** When keys came more than a batch interval before their release time, the lag grew to 1.5 s in 20 s.

**Cause.** The lower bound of market time came from the last eight messages, timed when they were processed. Each hold delayed those, which prolonged the next hold.

**Fix.** Messages are timed when they are read from the socket, and the session keeps its best bound, less the allowance for drift.

**Cost.** None.

**Test.** `test_does_not_fall_behind_by_holding_batches` in `python/tests/test_relay_changes.py`.
