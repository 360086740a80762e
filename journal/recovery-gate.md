# The recovery gate

## Problem

Raft assumes that a disk remembers. A wiped or restored replica has forgotten confirmations and
votes, and cannot tell a restored disk from an ordinary restart. With the gate bypassed, 21 of 60
simulated seeds failed, with changed commits or two leaders in one term.

## The rules as designed, and what changed

The first design had two rules, neither model-checked: admission by a leader that commits an entry with
the replica's nonce, and, without a leader, reports from every replica.

- **The marker need not carry the nonce.** It only has to be appended after the leader heard it.
- **Adopt the highest reported term with the vote spent,** not a term above it. With "above", three
  replicas that restart together would raise each other's terms and depose the first winner.
- **Votes are not stored.** Every start spends the vote anyway.
- **Two rounds of reports.** Found by reasoning, not by a tool. With five replicas and a slow round,
  the holders of an entry can be wiped and repaired one after another, never more than two at a
  time, and each report while it is empty. Two consecutive rounds from the same incarnations prove
  one instant at which all of them ran, and the fault bound holds at any instant.
- **The floor is learned again** after five election timeouts without a leader, because the one
  replica that held it may since have lost an unsynced tail.
- **A damaged tail needs no special case.** Torn or corrupt, the log just ends there, which is an
  old disk.

## The model

The first version had non-atomic report rounds and kept the counts of ended campaigns. It did not
finish in a minute even for three replicas with two restarts. Making a round one step, clearing
dead counts and sorting the replicas after each step (Spin has no symmetry reduction of its own)
took the smallest case from 183,598 states to 15,759. So the two-round argument has a model of its own, below.

| Replicas | Campaigns | Restarts | Entries | States | Violations |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 1,829,106 | 0 |
| 3 | 2 | 3 | 3 | 2,055,935 | 0 |
| 3 | 3 | 3 | 2 | 5,894,213 | 0 |
| 3 | 3 | 2 | 3 | 18,137,244 | 0 |
| 5 | 2 | 2 | 2 | 3,131,856 | 0 |
| 5 | 2 | 1 | 3 | 2,473,628 | 0 |
| 5 | 3 | 1 | 2 | 11,579,227 | 0 |
| 5 | 3 | 2 | 1 | 2,822,058 | 0 |
| 5 | 2 | 3 | 2 | 20,665,568 | 0 |
| 5 | 2 | 2 | 3 | 57,342,229 | 0 |

Each weakening has a counterexample with a single restart:

| Planted bug | The hazard that it stands for |
|---|---|
| No gate; voting below the floor | A lagging replica is elected with the restored one's vote |
| The vote is not spent | A forgotten vote makes two leaders in one term |
| Admission before the marker commits | A deposed leader admits the replica |
| Admission by an earlier commit | The floor misses entries that the replica had confirmed |
| One report fewer, five replicas | The leader that was not asked still counts the old confirmation |

## The rounds of reports

The counterexample to a single round needs five replicas and at least three restarts with a repair
in between, beyond the bounds above. `report-rounds.pml` therefore checks only the step that the main
model assumes: two equal rounds miss a term or an entry only if there was an instant at which no peer
held it. It needs no limit on damaged disks.

| Replicas | Rounds | Restarts | States | Violations |
|---|---|---|---|---|
| 3 | 4 | 5 | 907,299 | 0 |
| 5 | 3 | 3 | 1,982,406 | 0 |

It catches one round only, two rounds whose incarnations are not compared, and a report accepted
from an earlier round. At most one report is delayed at a time.

## What testing found in the code around it

- **Simulation, seed 30:** a torn write on a lagging follower left later records whose headers
  named a higher commit position, so the disk was marked as damaged. With one truly damaged disk
  besides, automatic recovery was refused. Only headers beyond the reach of one write count now.
- **Writing the forced recovery test:** a replica that missed the recovery and returned much later
  would install a snapshot and keep valid segments of the abandoned history below it. Backfill now
  checks that an older local segment leads to the fetched one.
- **A run with real processes:** that check then rejected an empty segment 0. The allocator had
  published it after a snapshot installation had deleted the stale files. The simulation ran each
  agent's step atomically and could not see this. It now runs other agents inside disk operations,
  but 1,000 seeds still did not hit the race, so it has a scripted test.
