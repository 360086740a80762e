# A malformed feed message got no `MALFORMED`

## Symptom

Found by an independent model tester of bad input. After the logon, five kinds of malformed message closed the
connection without a `Reject`. `UNSUPPORTED_VERSION` named only one version.

## Cause

The session left `FormatException` and oversized messages to the transport.

## Fix

The session and the acceptor reject both with `MALFORMED`. The relay and the Java client name both versions.

## Cost

None.

## Test

`MalformedFeedMessageTest`
