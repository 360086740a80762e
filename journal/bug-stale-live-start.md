# Open: a start at the live end on a cut-off relay is too early

## Symptom

Found by an independent model tester of the fixed clients. The feed began with batches that were released before its
start. They are marked late, and none is missing.

## Cause

The relay answers `Locate` of 0 from its own release position, without the leader's confirmation.

## Fix

None yet. The answer should wait for [that confirmation](bug-live-end-on-cut-off-relay.md), and both clients must then
be able to leave a relay while they wait.

## Cost

None.

## Test

`CutOffRelayTest.startsAtLiveEndOfLeader`, an expected failure.
