# Retention as a logged decision

## Problem

Each replica deleted by its own limits, and a backfill ended where its peers had happened to delete. Whether a missing segment was expired,
exported, damaged or merely on an absent replica was inferred from the replies to one fetch. Seven fixes added special cases to that, and three bugs stayed open:
[a lost segment](bugs/segment-lost-on-every-replica.md), [damage under a higher limit](bugs/damage-under-higher-size-limit.md) and
[a stopped export](bugs/replacement-loses-unexported-segments.md).

## Design

The configuration record holds a `RetentionState`. Replicas send a `RetentionReport` with their status, and `RetentionPlanner` derives the next state from those.
The state decides what every replica must hold. A replica's own limits and its own export still decide whether it deletes a released segment, so the decision can only prevent a deletion.

Nothing here was timed. The cost is one or two records of about 400 bytes for each 32 MiB segment.

| Question | Option | Verdict |
|---|---|---|
| Whose limit applies | The lowest | Rejected. One wrong cluster file would end the replication of the history |
| | The highest | Rejected. A replica that is down could keep the operator from freeing full disks |
| | **A majority's** | Chosen. A replica with a lower limit exceeds it |
| A replica with a higher limit | Deletes with the others | Rejected. It may be an archive, and 0.3.0 kept those segments |
| | **Keeps them, but needs none of them to be ready** | Chosen |
| Export | One member exports every complete segment at once | Rejected. It needs a shared directory and an assignment, and an export would hold more orders that a restore can remove |
| | **Every replica exports what it finds expired; the first one advances the decision** | Chosen |
| A lost segment | A logged range, across which readers continue | Not built. The reader, the copier, the offline range and the feed all assume one checksum chain |
| | **The history starts after it, and older segments stay on their disks** | Chosen. They are no longer replayed or replicated, which the command says first |
| An expired segment that no connected replica can export | Always wait for absent replicas | Rejected at first, because the disks fill. **Chosen in 0.5.0:** the absent replica [may be unable to export its own copy](bugs/unverified-segment-counts-as-lost.md) |
| | Always pass it | Rejected. With the only holder absent, the others would become ready without its segments, and `log replace` would let it go |
| | Pass it if every replica answers, or if one has it damaged | The rule of 0.4.0 |
| A new epoch or an upgrade | Keep the logged state | Rejected. A backup can hold more than the log retained, and a replaced replica would not copy that |
| | **Start at 0, and release what a replica has deleted and none holds** | Chosen |

## A wrong guess

A decision that needs a commit cannot free a disk that stores no record. `lowerLimitFreesDisksThatCanStoreNoRecord` shows that deadlock. A replica with less than one
segment free therefore applies the state that a leader would propose, which it computes from the same reports. The log catches up by the rule for a new epoch.

## Checks

The five expected failures of `RetentionFaultTest` pass unchanged. `LoggedRetentionTest` passed 300 seeds of crashes, power loss, partitions, replaced disks, changed limits and a failing export.
Four planted bugs each failed one of its cases: deletion without the decision, no rule for a new epoch, no wait for an absent holder, and no rule for a full disk.
An independent model tester found no gap on real processes under load, after replacing all three disks while the export was missing. Full disks and a log with earlier deletions ran only in simulation.
No Spin model covers retention.
