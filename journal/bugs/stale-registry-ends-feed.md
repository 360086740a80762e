# A cut-off relay ended the feed of a valid token

## Symptom

Found by an independent model tester of the feed. After `firm rotate`, both clients ended with "unknown firm, or wrong
or revoked token", although another relay knew the token.

## Cause

The relay sent the final `UNAUTHORIZED` from a stale list of firms. The Java client also let a candidate session's
rejection end a healthy feed.

## Fix

A relay that has no leader, or reaches no majority of the replicas, answers `UNAVAILABLE` instead,
and a candidate's rejection ends only that candidate.

## Cost

While no relay has a leader, a client with wrong credentials retries until its timeout.

## Test

`CutOffRelayTest.acceptsNewTokenAtAnotherRelay` and `keepsFeedIfPreferredRelayRejectsReturn`
