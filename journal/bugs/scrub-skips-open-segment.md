# The scrub skipped the open segment

Found by an independent model tester of the log. After a bit of an acknowledged order was flipped in a follower's open
segment, `log scrub` reported nothing and the replica stayed ready. A quiet market keeps one segment open for long.

**Cause.** The scrub started below the latest snapshot, because it verifies a complete segment against its successor.

**Fix.** It first reads the committed records after the snapshot (`TailVerifyTask`). Damage takes the path that a
replay's does: the leader ends the segment, and the replica fetches it.

**Cost.** A scrub reads up to four more segments.

**Test.** `ScrubTest.repairsOpenSegment`.
