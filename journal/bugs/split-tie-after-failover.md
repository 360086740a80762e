# A failover within a split tie drew a second seed

Found by an independent model tester of the core. Of 40 gateways in a tie that exceeded one batch, 14 were out of hash order.

**Cause.** Only the leader's memory held the seed that the tie's batches share.

**Fix.** If the horizon equals the base time of the last batch with orders, its tie is unfinished, and the new leader continues with
that batch's seed. It costs two fields of the replicated state.

**Limit.** A snapshot does not hold the seed. A leader that has read no batch of the tie since its snapshot draws another, which is
as fair: it permutes only gateways that have not been placed.

**Test.** `LargeBasketTest.ordersSplitTieByOneHashForEachGateway`.
