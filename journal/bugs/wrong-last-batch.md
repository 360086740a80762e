# Wrong last batches were delivered, and reported afterwards

## Symptom

Found by a model that read [the design of the running hash](../history-hash.md). If a replica's defect made it replay
uncommitted batches, the client delivered them, and reported `HISTORY_CHANGED` only at the next correct batch, if there was one. No such
defect is known, and checksums and digests cover damage on a disk or a link.

## Cause

The hash in a replayed batch's key is computed by the replica that reads the batch, so it is no independent evidence.

## Fix

The leader's heartbeat carries the running hash of the release position, from the replicated state that the next batch will
continue. Relays pass it on in each fetch. A replica serves a batch only if its log has that hash at this or an earlier release
position from the batch on, and the batch's successor continues it. Otherwise the relay asks another replica. Uncommitted entries are always
a suffix of a log, so one read confirms all that precedes it.

A follower may lack the release position and hold the only copy of a batch. It then names its last batch, and the relay asks it again with
the hash that another replica has confirmed for that one. A batch whose successor or reference is damaged is served, since it may be the only intact copy.

## Failed attempts

| Attempt | Result |
|---|---|
| Only the successor, or for the last batch the leader | Of several wrong batches that continue each other, only the last was withheld |
| Only the release position | A lagging follower's only copy of old batches could not be replayed |

## Cost

A replica reads up to two more batches for each request, and copies and checksums each once more. One with a wrong suffix serves
nothing that it had not confirmed before, because no hash shows where the suffix starts. The same holds while no replica knows that the last released batch is committed.

## Test

`WrongLastBatchTest`, `WrongLogSuffixTest` and `FeedReplayTest.combinesReplicasThatEachLackPartOfTheLog`.
