# Suspending a silent replica

Replaced by [joint consensus](joint-consensus.md).

## Problem

The [recovery gate](recovery-gate.md) needs a report from every replica when there is no leader,
because a restarted replica may be on an old disk and the absent one may hold the only other copy of
a commit. So with one of three down, restarting another halted the market until the third was back.
The procedure for replacing a host did exactly that.

## Options

- **Trust a clean restart.** A restored snapshot of a disk looks like one. Rejected.
- **Remove the replica from the membership.** With five, the majority would shrink, which weakens
  "on a majority".
- **Log that no commit depends on the replica** (chosen). The majority keeps its size.

The price: a suspended replica that returns cannot stand in for one that fails before the
resumption commits. Before, a replica that was only paused or cut off could. The timeout is
therefore as long as the goal of 3 s allows, 2.5 s, and the leader resumes a replica at its first
report, without waiting for it to catch up.

Suspension could have been an entry of its own, but then the gate would need the commit position of
each reported log, and truncation and snapshots would need a second history. Instead each record
header carries two sets in spare bytes, and a change takes two records, as in joint consensus.

## What the model refuted

One case needs care for liveness: the suspended replica can hold the best log, for example when it
alone stored the record that resumes it. That log would be a floor that nobody can be elected with.

1. **Let it stand without counting itself.** Spin lost a commit in 19 steps: it leads, a follower
   confirms and returns on an empty disk, and recovers without the leader's report, since the leader
   is suspended.
2. **Leave a log that suspends its own replica out of the floor,** and suspend only when the others
   have confirmed every commit. Spin lost a commit again: a new leader suspends the only other holder
   of an entry whose commit it has not heard of.
3. **The same, and the others must have confirmed a record of the leader's own term.** No violation.
   The code uses a fresh marker, which also keeps a leader with a hung disk from suspending the
   replica that is needed to replace it. But that model changed the suspensions in one record, and the
   code [lost commits](bugs/commit-during-resumption.md) in [two ways](bugs/stale-suspension.md).
4. **The same condition, but such a replica reports the committed part of its log** (chosen). The model
   has both records of a change, and also checks that a replica that may stand reaches every floor.

Why the best report covers every commit: take the first commit that it lacks. If that quorum had no
replica whose report is skipped, one of its undamaged disks has reported the commit. Otherwise the first
record of that replica's resumption was committed earlier, so the best report has it, and skips nobody
on the strength of the old suspension.

| Replicas | Campaigns | Restarts | Entries | Suspended at the start | Changes | States, no violation |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 5 | 0 | 3 | 297,522 |
| 3 | 2 | 1 | 4 | 1 | 2 | 1,772,044 |
| 3 | 3 | 1 | 2 | 0 | 1 | 1,060,412 |
| 5 | 2 | 1 | 2 | 1 | 1 | 2,330,169 |

Within their bounds, the planted bugs `SUSPENDED_STANDS` and `SUSPEND_NEEDED_REPLICA` lose no commit
under rule 4, which ignores no report. They produce a floor that no electable replica reaches.

Searches with five replicas and three entries, or two entries and two restarts, were stopped unfinished,
without a violation. `SuspensionSafetyTest` covers five replicas with two damaged disks at each step.
