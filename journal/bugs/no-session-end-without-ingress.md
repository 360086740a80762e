# No session end is published while no ingress is reachable

Found by an independent model tester of the log.

**Symptom.** The leader, every ingress and a client with cancel on disconnect were killed together. The new leader published no session end for 20 s, and did so 2 to 3 s after
an ingress had restarted, in 3 of 3 runs. Nothing trades without an ingress, but by reading, the market can trade for 1 s before the end.

**Cause.** A session ends when its worker is evicted. A leader evicts no worker for silence while no other makes progress, because the leader may be the one that is cut off.
A worker that has not resumed with this leader counts as silent, not as closed.

**Attempts.** None. Evicting there would refuse the retained orders of ingresses that are only cut off, and [end the sessions of live clients](session-end-after-long-outage.md).
A replica that no ingress has reached since its start [also holds the ends that were already pending](status-overstates-kept-orders.md).

**Resolution.** Without an ingress, a dead client looks like a live one: a [limit in principle](../../docs/concepts/limits.md#session-ends-without-an-ingress).
With [the lease](../session-lease.md), the end follows 1 s after any ingress returns. It used to wait for the eviction first.

**Tests.** `SessionEndTest.publishesEndOneLeaseAfterSilentIngressReturns` and `publishesEndOneLeaseAfterIngressReturnsFromFailureOfAllNodes`. Both failed when the other ingress returned.
