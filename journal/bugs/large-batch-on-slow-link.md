# A batch that took over 1 s on the link was never delivered

## Symptom

Found by an independent model tester of the feed. Both clients reconnected without end on a batch of 198 KB at 1 Mbit/s.

## Cause

The idle timeout counted only whole messages.

## Fix

Each 8 KiB of a message is progress. Counting every byte was rejected: after a corrupt length prefix, heartbeats would
fill that message for many minutes.

## Cost

A link must carry 8 KiB in each idle timeout.

## Test

`FeedProgressTest.deliversBatchesThatTakeLongerThanIdleTimeout`, `python/tests/test_timeouts.py`
