# A transient read error was permanent damage

Found by an independent model tester of the host, by reading, and reproduced in simulation. Any read error, even a lack
of file descriptors, marked a segment as damaged, and only a peer's copy cleared the mark. After a short error on every
replica, none served that segment, and all stayed not ready until a restart.

**Fix.** When no peer supplies a damaged segment, the replica verifies its own copy again, at most every 5 s, and clears
the mark if it is whole. Read errors still count as damage at first, because a bad sector needs the repair.

**Cost.** A segment that is damaged everywhere is read repeatedly, within `backfill_rate_bytes`.

**Test.** `ScrubTest.transientReadErrorOnEveryReplicaIsNotPermanentDamage`.
