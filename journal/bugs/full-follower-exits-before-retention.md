# A follower with a full disk exited at every start

Fixed. Found by an independent model tester of the log's storage.

**Symptom.** A follower filled its disk and exited. After the operator had set `retention_bytes`, it started 25 times in 60 s, and each time failed to store the leader's snapshot. The log had released all its segments.

**Cause.** [Retention on a full disk](full-disk-blocks-retention.md) raced with the first write, which a live leader causes about 100 ms after the start.

**Fix.** A replica that starts with less than a segment free reports itself as stalled until it has space, or nothing expired is left. The leader does not probe a stalled replica that is short of space. Both flags existed, so no format changes.

The tester of this fix, a model, showed that `retention_age` still failed: ages advance only while a replica runs, so its own segments were younger than the limit. It now also stays stalled while the log has released its oldest segment, which ages meanwhile. Deleting released segments at once was rejected, because this replica may be set to keep a longer history than the others. Its test showed a second cause: after one deletion, the state that the follower derived from its own old log released nothing more. It now also applies what any connected replica has logged.

**Tests.** `LoggedRetentionTest.followerWithFullDiskDeletesReleasedSegmentsBeforeItCatchesUp` and `followerWithFullDiskRunsUntilReleasedSegmentsExceedItsAgeLimit`.
