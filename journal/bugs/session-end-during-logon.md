# A client that died during a logon got no session end

## How it showed

Found by an independent model tester of order entry. Two clients with cancel on disconnect closed while they moved away
from a killed ingress. The feed got no session end, and the example engine traded against their resting orders 20 s
later.

## Cause

The leader copied `CONNECTED` into the new session. The new ingress reported a disconnect only for an established
session, and the old session was no longer current, so nothing ended that state.

## Fix

The ingress sends `DISCONNECT` wherever the log may have a session that it lacks: when a pending session closes, when an
acceptance arrives for a closed one, and for each such session that a leader lists in `SourceAccepted`. The last case
covers an acceptance that a failover lost. The leader ignores a report for a session that is not current or already
disconnected, so repeats are harmless.

## Cost

A client that dies during its first logon can get a session end although it has no orders. Sequencer messages have
version 3.

## Test

`SessionEndTest.publishesOneEndWhereverClientDiesInMove` failed at 6 of its 12 points before the fix.
