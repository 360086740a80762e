# The model of joint consensus

## Problem

Joint consensus is to replace suspension, which lost data twice where its model and its code differed. A design study had modelled the
new rules, but read all of the recovery gate's reports in one step. `report-rounds.pml` justifies such a step only for a fixed set of
reporters. Under the new rule the reporters are the voters of the best reported log, so each report can change the set.

## Options

| Option | Verdict |
|---|---|
| Extend `report-rounds.pml` to a changing set | Rejected. It has no logs or elections. A report of the second round can name a later configuration with other voters than any log had between the rounds, so no single instant stands for the rounds, and that is all this model can state |
| Both rounds as messages in `membership.pml` | Not tried. The study's searches already reached 10 million states |
| **The first round as one step, each report of the second as a step** | Chosen. The first round yields only incarnations, so its last instant covers every earlier answer |

The rule that the code must follow is at the top of `model/membership-rounds.pml`.

## Results

With `COLLECTIONS=0` the search that was repeated has the study's 346,930 states, so the extension changes nothing else. With one
collection in several steps, no exhaustive search found a violation:

| Change | Campaigns / restarts / entries | States |
|---|---|---|
| Any one among three | 2/1/2; 2/2/2 | 0.6 million; 7.9 million |
| Any one, starting with two voters of three | 2/2/2 | 8.1 million |
| Replace one of three | 2/1/2; 1/2/3 | 10.3 million; 16.9 million |
| Three to five, fenced | 1/2/2 | 8.9 million |
| Three voters to four, quorum three | 2/2/1 | 1.0 million |

Two new planted bugs are caught: a single round, and reporters that stay those of the collector's own log.

## What failed, and what is unchecked

- Three to five with three restarts did not finish in 500 s.
- A third planted bug, one round only for a reporter that a better log adds, was **not caught**: one search ended without a violation,
  and two did not finish in 500 and 900 s. By reading, it needs that reporter to lead, so three campaigns, three entries and a quorum of
  three. It was removed. The code must demand two rounds from every reporter anyway, and its simulation [plants this bug](joint-consensus.md#planted-bugs).
- Two collections that overlap in several steps each, liveness, snapshots, epochs and duplicate identities are not modelled.
