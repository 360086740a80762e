# A small order buffer could stay full

## Symptom

Found by an independent model tester of order entry. It was a lead from reading, which the test below reproduced on the
buffer alone.

## Cause

Outcomes that arrived between a rewind and the resend could not release their chunks, and only a later outcome tried
again.

## Fix

The buffer also releases chunks after each send.

## Cost

None.

## Test

`OrderBufferTest.releasesChunksWhoseOutcomesArrivedAfterRewind`
