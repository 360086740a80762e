# `submit` completed the snapshot of a killed producer

## Symptom

Found by an independent model tester of the clients. After a producer was killed at two parts of four, `tail --from-snapshot` started at those two, marked as complete.

## Cause

The end of the input counted as the end of a snapshot, but a pipe also ends when its writer dies, and so does a file.

## Fix

Only `"snapshot_end": true` or a further result ends a snapshot. An input that ends within one leaves it incomplete, and `submit` exits with 2.

## Cost

A producer whose last line is a snapshot's last part must mark it.

## Test

`ResultReaderTest.leavesSnapshotIncompleteAtEndOfInput`
