# The delivery record omitted a batch that was sent for its model

Found by an independent model tester of the operator's tools, by reading.

**Cause.** A stream that starts in mid-log is first sent the whole batch with the model in force, and its key. That path recorded nothing.

**Fix.** It is recorded as a replay.

**Cost.** Each such logon counts as one late delivery in `deliveries --summary`.

**Test.** `DeliveryRecordTest.recordsBatchThatIsSentForItsModel`.
