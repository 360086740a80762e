# `tail --to` waited for a sequence number that had passed

## Symptom

Found by an independent model tester of the feed. Without `--from`, it waited in an idle market until the next batch.

## Cause

A feed from the live end learns a sequence number only from its first batch.

## Fix

If the feed becomes live without a batch, a second one starts at `--to`. The command ends if that batch precedes the
first feed's position.

## Cost

A second session, for about a second.

## Test

`CommandOutputTest.tailEndsInIdleMarketIfLastSequenceHasPassed`
