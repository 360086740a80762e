# A recording got no checkpoint after retention had deleted its model

## Symptom

Found by an independent model tester of the clients. A recording that started in an idle market had no checkpoint at all, in both clients.

## Cause

The relay still had the model in force, but the signer read it only from its batch. It reported that as a passing failure of another batch, so the recorder repeated the request for good.

## Fix

The signer takes the model from the record that repeats it in the first segment, as `verify` does. If there is none, the error names the model's batch and is final.

## Cost

One search of the first segment for each deleted model.

## Test

`CheckpointRequestTest.signsModelWhoseBatchIsDeleted`
