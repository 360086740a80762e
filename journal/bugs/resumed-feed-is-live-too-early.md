# A resumed feed was live before it had every released batch

Found by an independent model tester of the clients, on real processes without a fault.

**Symptom.** A Java feed that started at a saved position reported `LIVE` and `isAtLiveEnd` while up to 250 ms of released batches were missing, in 20 of 20 restarts.

**Cause.** Only `LocateReply` stated the end of the initial backlog, and a position needs no `Locate`.

**Fix.** `LogonReply` has that end as a trailing field. A `Locate` of the live end would have made a replay wait for a leader.
A relay of 0.4.0 does not state it. That end is too low on [a relay that is cut off](trailing-relay-is-live.md).

**Test.** `SnapshotStartTest.resumedFeedIsLiveOnlyWithEveryBatchThatWasReleasedAtStart` failed first.
