# A feed of topics repeated events when it resumed within a batch

## Symptom

Found by an independent model tester of the clients. `tail --topics --events --from N` printed a `suspend` event that preceded record N - 1.

## Cause

The client inferred from the batch's first sequence number whether it starts before N, but a batch of results or topics does not have the full batch's.

## Fix

The replica states it, in a trailing field of `LocateReply`. A delivery's events omit those before the start.

## Cost

None. Nodes of 0.4.0 do not state it.

## Test

`SnapshotStartTest.omitsEventsThatPrecedeRecordBeforeStart`, and its counterpart in `python/tests/test_results.py`
