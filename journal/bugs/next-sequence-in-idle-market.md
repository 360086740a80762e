# `getNextSequence()` was 0 in an idle market

Found by an independent model tester of the clients.

**Symptom.** A Java participant that had started at the live end returned 0 until its first batch. A successor therefore
started at a later live end, and skipped 20 of 40 records. Python and `tail` expose no position before a batch.

**Cause.** `LocateReply` named only a batch, and relays knew no sequence numbers.

**Fix.** `LocateReply` has the sequence number. The relay takes it from the previous batch's `TreeKey`, or from `FetchEnd` if
that batch has expired. Each of the three messages is 8 bytes longer. `tail --to` no longer needs a second feed.

**Tests.** `FeedReplayTest.reportsNextSequenceInIdleMarket`, `ExpiredHistoryTest.reportsNextSequenceIfNoBatchIsRetained`

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
