# A live participant returned to a relay that was behind

## Symptom

Found by a model that read the client for causes of [the losses after a relay's return](bug-relay-return-under-load.md),
and reproduced in simulation.

## Cause

A candidate session took over at its first replayed batch, which is meant for a client that is itself behind.

## Fix

A client that is live on a healthy relay closes such a candidate, and tries again later.

## Cost

None.

## Test

`RelayReturnTest`
