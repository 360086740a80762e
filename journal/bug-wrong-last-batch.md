# Open: a wrong last batch is reported one batch late

## Symptom

Found by a model that read [the design of the running hash](history-hash.md). If a replica's defect makes it replay an
uncommitted batch as the last one, the client delivers it, and reports `HISTORY_CHANGED` only at the next batch. No such
defect is known, and checksums and digests cover damage on a disk or a link.

## Cause

The hash in a replayed batch's key is computed by the replica that reads the batch. Only the successor is independent
evidence.

## Fix

None yet. A client cannot fix it alone: holding each batch until its successor arrives would withhold the last batch of
an idle market without limit. The relay could compare the hash with a second replica's, or with one in the leader's
heartbeat. Neither was built; the first stops replay while only one replica is reachable, and the second does not cover
a batch that a new leader has itself read from its log.

## Cost

None.

## Test

`WrongLastBatchTest`, an expected failure.
