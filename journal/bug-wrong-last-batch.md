# A wrong last batch was delivered, and reported one batch late

## Symptom

Found by a model that read [the design of the running hash](history-hash.md). If a replica's defect made it replay an
uncommitted batch, the client delivered it, and reported `HISTORY_CHANGED` only at the next batch, if there was one. No such
defect is known, and checksums and digests cover damage on a disk or a link.

## Cause

The hash in a replayed batch's key is computed by the replica that reads the batch, so it is no independent evidence.

## Fix

The leader's heartbeat carries the running hash of the release position, from the replicated state that the next batch will
continue. Relays pass it on in each fetch. A replica serves a batch only if that hash or the batch's successor confirms it.
Otherwise it logs an error, and the relay asks another replica.

## Limit

Of several wrong batches that continue each other, only the last is withheld. Confirming the first would take reading the
whole log up to the release position before each replay, or a second replica for every batch, which fails with a defect that
both have and whenever one copy is the only intact one. For that last reason a batch whose successor is damaged is also served.

## Cost

A replica reads one more batch for each request, and copies and checksums each once more. A lagging follower does not serve
its own last batch.

## Test

`WrongLastBatchTest`, whose `deliversNeitherOfTwoUncommittedBatches` shows the limit and is expected to fail.
