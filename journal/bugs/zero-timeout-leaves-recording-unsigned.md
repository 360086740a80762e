# `tail --record --timeout 0s` left its last batches unsigned

## Symptom

Found by an independent model tester of the clients. It failed at its end on a healthy cluster.

## Cause

The feed takes 0 for no limit, but the recorder took it for no wait.

## Fix

The recorder takes it for no limit too.

## Cost

None.

## Test

`SignedRecordingTest.recordingWithoutItsLastCheckpointIsIncomplete`
