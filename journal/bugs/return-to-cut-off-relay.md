# A participant returned to a cut-off relay

## Symptom

Found by an independent model tester of the feed. A participant left a cut-off relay, was paused 8 s later, and then had
no feed for 30 s.

## Cause

The client attributed any later lag to its move. It closed the working session, went back without checking that relay,
and forbade another move for 30 s.

## Fix

The way back is a candidate session, which takes over only once it supplies batches. A move that is live after 5 s is
final. The 30 s apply only while the relay sends batches.

## Cost

A client that undoes a move has two sessions for a moment.

## Test

`CutOffRelayTest.staysOnHealthyRelayAfterOwnPause`
