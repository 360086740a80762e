# Stored outcomes after an eviction ended a Java gateway

## How it showed

Found by an independent model tester. A Java gateway that used `withOutcomesFrom` was evicted, logged on again on the same
connection, and was rejected with `PROTOCOL_ERROR: a message arrived before LogonAccepted was sent`. No order was lost.

## Cause

The ingress forgot an `OutcomeRequest` only when its connection closed, but an ended session can keep its connection. It
therefore sent `StoredOutcomes` after `SessionClosed`, and the Java client answered with the next `OutcomeRequest`.

## Fix

The ingress drops the request of a removed session, and sends it no status either. The Java client ignores
`StoredOutcomes` on a connection without a session, as the Python client already did. The next session repeats the request.

## Test

`StoredOutcomeTest.answersRequestOnlyWhileSessionIsOpen` and `OutcomeRequestTest.requestsRemainingOutcomesOnlyInSession`
failed before the fix.
