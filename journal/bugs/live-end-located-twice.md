# A participant without a first batch skipped records after a restore

Found by an independent model tester of the clients.

**Symptom.** A participant had started at the live end of an idle market, and reported the next sequence number 21. It reconnected after a lossless
restore and 20 new records, and delivered from 41 without an error. Java, `tail` and Python all did so.

**Cause.** In a new epoch, a client without a first batch discards the located batch number, and it then asked for the live end again.
[The located sequence number](next-sequence-in-idle-market.md) served only `getNextSequence()`.

**Fix.** The first `LocateReply` turns the live end into a start sequence number, which a new epoch locates and the first batch must hold.
If the restored log ends before it, the feed ends with `HISTORY_CHANGED`.

If a restore lost records and the log has since grown past that number, the client starts there, as one with `withStartSequence` does.
It has received nothing that the new history could contradict.

**Cost.** None.

**Tests.** `ChangedHistoryTest.keepsLiveEndAcrossLosslessRestoreBeforeFirstBatch` and
`endsFeedBeforeFirstBatchIfRestoredLogEndsBeforeLocatedLiveEnd`; for Python, `test_changed_history.py`.
