# `orders` printed an empty payload for every private result

## Symptom

Found by an independent model tester of the clients. Every fill had the payload `0x`.

## Cause

It read the batch, which has only a commitment.

## Fix

It reads the entry's private results.

## Cost

None.

## Test

`ResultsClusterTest.onlyRecipientAndPublisherReadPrivateResult`
