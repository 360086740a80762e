# After a relay's short pause, every delivery stayed late

Found by an independent model tester of the feed.

**Cause.** The leader gave a relay's stripe backlog one turn of 128 KiB for each new batch, and none between batches, unlike a
parent relay. With stripes of that size the backlog never shrank.

**Fix.** The leader's release thread sends backlogs in every cycle. There is no cost without a backlog.

**Test.** `SustainedReleaseTest.leaderDrainsStripeBacklogBetweenBatches`.
