# A session end came for the wrong session after cancel on disconnect was turned off

## How it showed

Found by two independent model testers, of order entry and of firms' input. A client that had logged on with the setting
got no session end when it closed. The end came at a later client's logon.

## Cause

The ingress read the firm's current setting at the disconnect, and the leader carried the previous session's state into
each new one. For the same reason, a client that reconnected in time after the change got a session end while it traded.

## Fix

A session keeps the setting of its logon. `LogonRequest` carries it, and the leader derives the new session's state from
it alone. The `SESSION_START` run is removed. It could also wait behind a backlog for longer than the reconnection
timeout.

## Cost

Sequencer messages have version 3.

## Test

`SessionEndTest.keepsSettingOfLogonUntilSessionEnds` and `publishesNoEndForClientThatReconnectsAfterSettingIsDisabled`.
