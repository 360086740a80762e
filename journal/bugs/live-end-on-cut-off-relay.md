# A cut-off relay reported a stale live end

## Symptom

Found by an independent model tester of the feed. `tail --no-follow` exited with 0 after 95 of 495 records, on a relay
that was cut off from the leader.

## Cause

A relay's heartbeat called a stream caught up once it had every batch that the relay knew of, and the client became
`LIVE`.

## Fix

Heartbeats keep the `replayed` flag until the relay has a release position that the leader sent after the logon. Using
`relayDegraded` instead would miss the first second of a partition, and would never let a client of a slow relay become
`LIVE`. The Java client's connect timeout now runs until a batch or a confirmed live end arrives, not only until the
logon, so that `tail` ends if no relay can serve it.

## Cost

In an idle market, `LIVE` comes one or two heartbeats of 50 ms later.

## Test

`CutOffRelayTest.becomesLiveOnlyAtLiveEnd` and `timesOutIfNoRelayCanConfirmLiveEnd`
