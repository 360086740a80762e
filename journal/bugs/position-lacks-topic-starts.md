# A resumed feed delivered results from before a snapshot

## Symptom

Found by an independent model tester of the feed. A feed that started at two topics' snapshots and resumed at its first position got the second half of an older snapshot.

## Cause

Only the client that had located the snapshots knew where each topic starts.

## Fix

The position has the starts, as text, until the last is passed. The service cannot supply them again, because it keeps only each topic's latest snapshot.
In Python they are a fifth item only while they matter: a fixed fifth field would break every program that stores four numbers, and an attribute beside the tuple would vanish in JSON.
A change of epoch before the last start ends the feed, since the restore may have lost that snapshot.

## Cost

The text has up to 1.3 MB with 16,000 topics. It is built once, and all positions share it.

## Test

`SnapshotStartTest`, `ResultsClusterTest.resumesStartAtSnapshotsWithoutOlderResults`, its counterpart in `python/tests/test_results.py`, and `protocol/vectors/topic-starts.json`
