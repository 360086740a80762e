# A follower with a full disk exited at every start

Fixed. Found by an independent model tester of the log's storage.

**Symptom.** A follower filled its disk and exited. After the operator had set `retention_bytes`, it started 25 times in 60 s, and each time failed to store the leader's snapshot. The log had released all its segments.

**Cause.** [Retention on a full disk](full-disk-blocks-retention.md) raced with the first write, which a live leader causes about 100 ms after the start.

**Fix.** A replica that starts with less than a segment free reports itself as stalled until it has space, or nothing expired is left. The leader does not probe a stalled replica that is short of space. Both flags existed, so no format changes.

**Test.** `LoggedRetentionTest.followerWithFullDiskDeletesReleasedSegmentsBeforeItCatchesUp`.
