# Suspending a silent replica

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
   replica that is needed to replace it.

| Replicas | Campaigns | Restarts | Entries | Suspended at the start | Changes | States, no violation |
|---|---|---|---|---|---|---|
| 3 | 3 | 1 | 2 | 1 | 2 | 503,188 |
| 3 | 2 | 2 | 3 | 0 | 3 | 2,126,242 |
| 3 | 3 | 2 | 2 | 0 | 2 | 3,220,987 |
| 3 | 3 | 1 | 3 | 0 | 2 | 7,757,525 |
| 5 | 2 | 2 | 2 | 0 | 2 | 8,213,033 |
| 5 | 2 | 1 | 2 | 2 | 2 | 1,484,496 |
| 5 | 3 | 2 | 1 | 2 | 1 | 4,424,388 |

Five replicas with two suspended, two restarts, two entries and two changes did not finish: it was
stopped after 14 million states without a violation.

`model/check` plants seven bugs in these rules, and each has a counterexample. Declaring a replica
lost is not modelled by itself: it is the report of an empty disk, which the model has.

The log's simulation draws the timeout from 50 ms to 3.2 s for each seed. Seeds 0 to 1,319 pass with
three and with five replicas.
