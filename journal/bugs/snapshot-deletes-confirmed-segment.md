# A snapshot installation deleted the second copy of committed records

Found by an independent model tester of the log, by reading, and then reproduced in the simulation.

**Symptom.** Leader A and follower B commit a segment while C lags. B is cut off before it learns of the commit, and C and
later B install a snapshot. If A's disk is lost before either has backfilled, no replica has that segment.

**Cause.** An installation deleted every segment from the follower's commit position on, since those may hold uncommitted
records. They may also hold records whose commit the follower has not heard of.

**Fix.** The files are renamed to `*.unverified`. The backfill verifies such a file against the checksum in its successor,
as it does a fetched one, before it asks a peer. The rest are deleted when the backfill ends.

**Cost.** Those few segments occupy the disk until then.

**Test.** `SnapshotInstallationTest`.
