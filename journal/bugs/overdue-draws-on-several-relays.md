# Feeds on several relays gave further draws for overdue batches

Found by a model that read the relay, and reproduced in simulation.

**Symptom.** While every commit took 40 ms, one firm of four, with a feed on each of four relays, was first in 57% of 4,000 batches.

**Cause.** Overlapping windows share a seed, which each relay replaced by its own clock. Once two relays had replaced it at different batches, they kept different seeds.

**Fix.** The seed is the running hash of the first batch that committed in the same period of four spread targets. The firm is now first in 29%.

**Limit.** Each relay opens its window when it has the batch, so a firm on several relays still has the earliest of their network delays.

**Cost.** None.

**Test.** `OverdueBatchFairnessTest.feedsOnSeveralRelaysGiveNoFurtherDrawWhileCommitsStaySlow`.
