# `log declare-lost` failed after replicas were stopped one at a time

Found by an independent model tester of the operator's tools, on real processes. Fixed for the loss of one host after a
planned stop, of three or five replicas. It remains, and cannot be fixed, if the market traded during the suspension.

**Closed** by [joint consensus](../joint-consensus.md), which removes the command and the tests named below. The last majority now restarts by itself
(`DemotionTest.lastMajorityRestartsAfterPlannedStop`), and a lost host starts on an empty disk (`restartsAfterPlannedStopWithAnyOneEmptyDisk`).

**Symptom.** The market was halted, the replicas were stopped 5 s apart, and the last one's host was lost. The command
elected no leader.

**Cause.** The first replica was suspended. The declaration only opened the recovery gates, and that replica's vote still did
not count.

## No suspension can permit both restarts

Let C be suspended, and all three replicas be stopped, with the disks a, b and c.

1. A and B start on a and b, while C stays down. The purpose of the suspension is that they trade.
2. A is declared lost. B and C start and commit an order, and stop. B's disk is put back to b, and A turns out to have
   survived. A and B start on a and b, while C stays down.

A and B have the same disks and messages in both executions, so they trade in the second too. That loses the order, although
only one disk is damaged. No fence helps: A's disk cannot be written, B's forgets, and C's is not read. So each suspension
can permit only one of the two restarts.

The same holds for five replicas with C and D suspended. A, B and E must restart without them. But B, C, D and E could have
committed after A was declared lost, and the disks of B and E could have been put back, which five replicas must tolerate.

Execution 2 needs the declared disk to return. The command permits that, since it requires only that the process has ended. Starting A on an
empty disk promises more, that the old disk is gone: its return then counts as a second damaged disk.
`SuspensionLimitTest` checks the bound of this [limit](../../docs/concepts/limits.md#a-majority-that-needs-a-demoted-replica).

So the two open cases exclude each other, and no rule fixes both:

| C was suspended | A and B restart without an operator | B and C restart once A is declared lost |
|---|---|---|
| While the market traded | Yes | No: start A on an empty disk |
| During a halt | No: declare C lost | Yes |

Nor can the replicas decide later which restart to permit. A, the replica that is lost, would have to store the decision before
it fails, and the stops that lead to the two restarts are the same.

## Fix

A suspension during a halt now permits the second. A flag in the
record header, which changes in two records, makes it *provisional*.

- A recovery gate skips the report of such a replica only if an unsuspended replica with an open gate reports. That one has
  not been rolled back, so it would know of a substitution.
- After a declaration, a majority may elect and resume if it has every replica that is neither suspended nor lost. The rule
  for commits is unchanged.
- A replica drops a declaration before it answers the declared replica.
- A suspended replica votes for any log that has every commit that it knows. It used to require its own last term too, so
  one uncommitted marker blocked the election.

**Cost.** If a replica fails during a halt, and all others then stop too before trading resumes, they start without it only
after `log declare-lost`. Each halt and its end append two markers.

If the suspension is not provisional, starting the lost replica on an empty disk elects a leader without a loss.

## Fix for five replicas

During a halt, the leader suspends at most one replica. After the loss of any host, at least three of the other four count.
This needs no substitution and changes no safety rule, since a leader may always refrain from a suspension.

**Cost.** If two of five replicas are down during a halt, and a third restarts before trading resumes, it waits until the one
that is not suspended is declared lost. If two hosts are lost after a planned stop, and neither is the suspended one, one of
them must be started on an empty disk.

## Failed attempts

1. Ending all suspensions with the declaration. Spin lost a commit with five replicas.
2. Letting each lost replica make one suspended replica count. Spin found no violation, but only because it counted the
   declared disk as damaged. An independent model tester of the log then lost 300 acknowledged orders in execution 2.
3. The same, and skipping a report only if a majority of intact disks or a voter has reported. That covered a wiped B, but
   not a rolled-back one.
4. The fix above, with an admission's floor at its marker. Spin found that the marker can precede the resumption, so that the
   returned replica opened its gate on a log that still suspended C. The floor is now the leader's commit position.
5. The fix above with five replicas. An independent model tester of the log lost 292 and 300 orders with two wiped disks. The
   substituted quorum omitted a voter whose suspension was uncommitted, and that voter later confirmed the older suspension
   to the returned replica. The fix is now limited to three replicas, where the quorum can omit only the lost one. Omitting
   only committed suspensions may suffice, but the model has not shown that.

## Tests

`ProvisionalSuspensionTest` has the scripted cases and a random search, for three and five replicas. `model/check` lets a
declared replica return undamaged, and catches four planted bugs in these rules. With three replicas, two campaigns and three
entries, Spin found no violation in 11,140,666 states with two restarts. A search with five replicas was stopped unfinished.

`OpenLogBugsTest.replicasThatStoppedOneAtATimeRestartWithoutLostLeader` shows the remaining case, and
`SuspensionSafetyTest.keepsCommitsWhenLostReplicaReturns` is execution 2. In `ProvisionalSuspensionTest`,
`fiveReplicasRestartWithoutAnyOneAfterPlannedStop` shows the fix for five replicas, and the expected failure
`majorityRestartsWithoutOperatorDuringHalt` the cost for three.
