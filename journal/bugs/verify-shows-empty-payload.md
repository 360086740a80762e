# `verify --show` printed an empty payload for an order of the ordering feed

## Symptom

Found by an independent model tester of the clients. The line looked like a signed empty order.

## Cause

The ordering feed has empty payloads, and the printer took them as they were.

## Fix

That line has no payload.

## Cost

None.

## Test

`SignedRecordingTest.resultsOnlyFirmVerifiesTheOrderingAndItsFill`
