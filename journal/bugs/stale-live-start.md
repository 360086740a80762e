# A start at the live end on a cut-off relay was too early

## Symptom

Found by an independent model tester of the fixed clients. The feed began with batches that were released before its
start.

## Cause

The relay answered `Locate` of 0 from its own release position, without the leader's confirmation.

## Fix

The relay answers once it has a heartbeat or key that the leader sent after the logon. It names the first batch that was
unreleased at the logon, so the wait skips nothing. After 1 s it rejects the session with `UNAVAILABLE`, which makes every
client move, also those of 0.2.0.

## Cost

In an idle market a start takes up to 50 ms longer. A relay without market time serves no start at the live end.

## Test

`CutOffRelayTest.startsAtLiveEndOfLeader` and `skipsNoBatchWhileLiveEndIsUnconfirmed`
