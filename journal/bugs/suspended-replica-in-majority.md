# Two live replicas of three do not trade if one is suspended

A [limit in principle](../../docs/concepts/limits.md#a-majority-that-needs-a-demoted-replica), whose bound `SuspensionLimitTest` checks. Known from the [design of suspension](../suspension.md).

**Symptom.** C is suspended, A fails, and C returns. B and C elect no leader until A returns.

**No automatic fix keeps the other promises.** Suppose that B and C commit an order. Then C stops, B is put back to its disk
from before that commit, and A returns. Only one disk is damaged, so the order must survive. But A and B hold exactly what
they would hold had C never returned, and in that case they must restart without C. They cannot tell the two apart, so they
would lose the order.

[Copying records without a leader](hung-replica-holds-floor.md#durable-records-on-the-hung-replica) does not help: the
record that resumes C must reach the disk of A, or A would still restart without C.

Without suspension B and C could trade, but no replica could restart while another is down. That is the commoner case.

[Witnesses](../rollback-witnesses.md) do not decide it either: they lag a commit, and may all be down.

**A promotion in the fence** was considered for 0.5.0, since that file is outside the data disk. B would store there that C votes again, and so wait for C after its disk is put back.
But a lost host, or a snapshot of a whole virtual machine, takes the fence with it. That is one failure, which loses no order today, and would then lose those that B and C committed. It was not built.

**A promotion that the ingresses store** avoids that, since orders need an ingress anyway: B and C commit only after some ingresses have stored the promotion, and A and B restart without C only after they have asked enough ingresses to meet one of those.
With two ingresses, one of the two steps needs both. So the outage would move to the failure of a replica together with an ingress, which is one host in a small cluster. An ingress on a new disk, which is harmless today, would have to count as a damaged replica. It was not built.

**Remedy.** Bring A back, on an empty disk if need be, as `status` says. `log declare-lost` helps only if the suspension is
[provisional](declare-lost-beside-suspension.md). Even then C cannot substitute automatically: A may be only cut off, and
would confirm the suspension to a rolled-back B.

**Not explained.** In one of four runs, a leader that was paused for 1.9 s was not replaced. That was not reproduced. A
suspended follower or the [priority among pre-votes](pre-vote-priority.md) would each cause it.

**Test.** `OpenLogBugsTest.demotedReplicaReplacesFailedLeaderWithoutOperator`.
