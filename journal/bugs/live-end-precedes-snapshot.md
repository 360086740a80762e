# `tail --no-follow` ended before the snapshots

## Symptom

Found by an independent model tester of the feed. `tail --from-snapshot --no-follow` exited with 0 without a complete snapshot in 20 of 20 runs, while snapshots were published every 100 ms.

## Cause

The live end was any batch under 250 ms old, and a snapshot can start in such a batch. The state `LIVE` had the same tolerance.

## Fix

`LocateReply` states the first unreleased batch, in a trailing field. The client is neither `LIVE` nor at the live end before it. Having the relay mark the earlier keys as replayed
would also have helped old clients, but the next relay after a failover would not know the position.

## Cost

A relay of 0.4.0 lacks the field. There the client waits only for the first part of each snapshot.

## Test

`SnapshotStartTest.isLiveOnlyWithEveryBatchThatWasReleasedAtStart`
