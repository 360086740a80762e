# A late order was raised to the horizon in a handover

## How it showed

It was a known limit of [the handover](../gateway-handover.md). In a simulation, an order that was 4 ms old when its
gateway submitted it was acknowledged, because its ingress failed at that moment.

## Cause

Every resent order could lie below the horizon by the gateway's jitter plus its reported bound, up to `max_window`. That
tolerance is meant for orders that were already waiting at the leader. The ingress could not tell those from late ones,
and the leader also applied it after its hold had ended.

## Fix

`LogonAccepted` names the orders that the leader had accepted before the logon discarded them, and only they get the
tolerance. A resent run states its exact distance below the held horizon, and the leader refuses it if it would have to
raise it further. This replaces the state `RESENDING_LATE`, which guessed at the same distinction.

## Cost

If the leader changes before the logon, or the new ingress's correction differs, a punctual order just below the horizon
is now refused instead of raised.

## Test

`LateOrderTest.refusesOrderThatWasLateBeforeHandoverByLessThanItsBound`.
