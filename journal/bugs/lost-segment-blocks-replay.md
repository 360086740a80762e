# One lost segment stopped the replay of every intact one

Fixed. Found by an independent model tester of the log's storage.

**Symptom.** Segment 2 of six was zeroed or deleted on every replica. `tail` then got none of the newest ten orders, nor of the oldest, until the operator ran `log accept-loss`.

**Cause.** `BatchArchive` bisects the whole log, and a probe in the damaged segment ended the search.

**Fix.** The error names the end of that segment, and the search compares with the first intact entry after it. Only a batch in the damaged segment is unavailable.

**Test.** `BatchArchiveTest.findsEveryBatchOutsideDamagedRange`.
