# Open: after a rollback, `kept_sequence` can cover lost orders

Found by an independent model tester of the core.

**Symptom.** One ingress was down from before a copy of the replicas' disks. Every disk was rolled back to that copy, and both ingresses started.
After the forced recovery, `kept_sequence` was 1,170, although the acknowledged orders 1,169 and 1,170 were lost. Session ends had their numbers.

**Cause.** The stale ingress's last commit is in the old log, so its report releases [the held session ends](bug-status-overstates-kept-orders.md#after-a-rollback).
By reading, its orders are sequenced too, until the other ingress connects. `kept_sequence` is the end of the recovered log, which includes those records.

**Rejected.**

- Waiting for every ingress lets one failed ingress stop the market after a restart.
- Using the highest reported commit changes nothing before the second ingress connects.
- A further delay of the session ends lets orders precede them, which an earlier attempt showed, and does not cover orders.

**Not tried.** The recovery could keep the ingress's evidence, and announce the last record whose horizon precedes that of the lost commit.
The evidence would have to outlive the ingresses' stop and the replicas' restarts, which changes a stored format.

**Test.** `UnconfirmedLogTest.publishesNoEndIfSecondIngressHasLostCommit` is expected to fail.
