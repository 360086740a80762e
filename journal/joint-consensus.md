# Joint consensus in the code

## Problem

The set of replicas was fixed, so a change needed a full stop. Suspension, which let the others restart without a dead replica, lost data
twice where its model and its code differed. [The model](membership-model.md) of its successor existed, but nothing tied code to it.

## Options

Nothing here was timed.

| Question | Option | Verdict |
|---|---|---|
| Storage | Bits in every record's header, as for suspensions | Rejected. Bits need a fixed list of names, and a lagging replica needs the new ones' addresses |
| | **A configuration record, repeated as each term's first record and in each snapshot** | Chosen. It also makes a leader commit in its own term before any change |
| Logs that hold suspensions | Translate them into voter sets | Rejected. A provisional suspension has no counterpart |
| | **Ignore them, so that every replica must report once** | Chosen. Each earlier commit is on a majority, whatever was suspended. The upgrade starts every node anyway |
| The fence | A key in each host's cluster file | Rejected. The command could not tell whether the operator had copied the file, and a spare's takeover has no operator |
| | **A file beside the cluster file, which each replica writes** | Chosen. Only a change of the core raises it; a demotion's voters are a subset with the same quorum |
| Growth | A separate command | Rejected. Two learners of three voters have no other use |
| | **When two learners have caught up** | Chosen. Three replicas can therefore have only one spare |
| A replica that alone stores its own demotion | It ignores uncommitted records when it votes, as a suspended one did | Rejected. That special case caused both losses |
| | **The leader withholds the record from it until the commit** | Chosen. The model allows any delay |
| Majorities outside the log | **The topology's core replicas, one commit behind the log** | Chosen for market time, epochs and fetches. Links go to learners too, so a promotion needs no handshake |

## Planted bugs

`ModelBugTest` edits the real sources, compiles them, and runs them in the log's simulation. `InvariantMonitor` checks the model's
assertions after every step.

**A wrong guess.** Random faults were expected to catch the planted bugs. `RandomMembershipRun` aims its faults at the moments of a change, but 150 seeds caught 4 of the 16:

| Bug | Seeds with a violation |
|---|---|
| `LEARNER_COUNTS` | 24 |
| `NEW_QUORUM_ONLY`, `ADMIT_BEFORE_COMMIT`, `SINGLE_ENTRY` | 1 each |
| The other 12 | 0 |

The real code passed 1,500 seeds of it.

Each bug therefore has a scripted execution in `Counterexample`, which the real code must survive too. Fifteen end in two leaders of one term, a leader without
a commit, or a floor below a commit. For `ONE_ROUND_FOR_ADDED_REPORTER` the execution checks only the rule, that the gate takes no floor from one
report. By reading, a loss needs six replicas and four restarts there, and it was not scripted.

The model's `ROUNDS_KEEP_FIRST_REPORTERS` is the same edit as `GATE_USES_OWN_LOG`. `SINGLE_ENTRY_BEFORE_OWN_COMMIT` has no edit of its own, because the code has no
single-record changes.

## What the model does not cover

- **Old segments.** Two seeds lost one on every replica, because the run damaged a disk while another was still being filled. Reading them showed that a removal
  could also take the only copy. A removal now waits until a majority of the remaining core holds the whole history.
- **Forced recovery** starts from the cluster file, whose majority need not meet the log's voters after a spare has taken over. It is now refused while the
  absent voters of the best log are a quorum. A change that only lost disks knew of cannot be checked, so the operator must stop every replica that is not part of it.
- **The fault bound during a shrink.** The three that remain tolerate one damaged disk from the joint record on.

## Limits

- While a segment is lost on every replica and the loss is not accepted, no learner becomes a voter, and no voter can be removed.
- A receipt's site is a hash of the replicas' addresses in the ingress's file. Two ingresses whose files differ there ignore the ended epochs in each other's receipts.
- `log replace` and `log recover` count a spare as a replica, so they need three of four.
