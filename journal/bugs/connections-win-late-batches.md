# More connections gave a firm more draws for a late batch

Found by an independent model tester of the clients and the feed.

**Symptom.** After relay pauses of 40 ms, a firm with ten feeds among four firms was sent 71 and 76% of the overdue batches first.

**Cause.** An overdue batch goes out as backlog, and each turn started at a random session.

**Fix.** An overdue batch gets a new send window, which all workers of a relay share. Its seed comes from the batch, so a firm's
offset is the same on every worker, and on every relay at which the same batches are overdue. A worker serves the due streams in that order.

**Failed attempt.** One draw for each firm in each turn fixed a single worker. Workers drew independently, so a firm with feeds on
several of them still got the earliest of their turns.

**Cost.** An overdue batch is later by up to half of `spread_target`, or the send window if that is longer.

**Not covered.** If only one relay is late, a firm with a feed on another has the batch on time, as that relay's other firms do.

**Tests.** `SustainedReleaseTest.moreConnectionsGiveNoFurtherDrawForOverdueBatch`: against nine connections, a firm with one was
first in 20 of 200 batches before the fix. `OverdueBatchFairnessTest`: one of four firms, with feeds on four workers, was first in
192 to 200 of 200.
