# A feed resumed after a restore without a topic's snapshot

## Symptom

Found by an independent model tester of the feed. A position ended directly before the last topic's snapshot, and a restore lost that snapshot.
The resumed feed delivered the topic's updates without any snapshot, and without `HISTORY_CHANGED`.

## Cause

Both clients dropped the [topics' starts](position-lacks-topic-starts.md) once the next sequence number equalled the last start, although that record was undelivered.

## Fix

The starts are pending until the next sequence number exceeds the last. The state `LIVE` keeps the strict comparison, because an empty topic starts at the live end.

## Cost

A client cannot tell an empty topic's start from a snapshot's. With such a topic, a restore before the market's next record also ends the feed, although no snapshot is lost.

## Test

`SnapshotStartTest.reportsRestoreThatEndsDirectlyBeforeSnapshot` and `isLiveWithEmptyTopicThatStartsAtLiveEnd`, and `protocol/vectors/topic-starts.json` in both clients
