# More connections gave a firm more draws for a late batch

Found by an independent model tester of the clients and the feed.

**Symptom.** After relay pauses of 40 ms, a firm with ten feeds among four firms was sent 71 and 76% of the overdue batches first.

**Cause.** An overdue batch goes out as backlog, and each turn started at a random session.

**Fix.** Each turn draws once for each firm that has a backlog of the priority being served, and then among that firm's sessions.

**Cost.** One more pass over a worker's sessions for each turn of a backlog.

**Not covered.** Workers draw independently, so a firm with feeds on several of them still gets the earliest of their turns.

**Test.** `SustainedReleaseTest.moreConnectionsGiveNoFurtherDrawForOverdueBatch`. Against nine connections, a firm with one was
first in 20 of 200 batches before the fix.
