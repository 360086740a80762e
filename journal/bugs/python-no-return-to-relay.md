# A Python participant never returned to its preferred relay

## Symptom

Found by an independent model tester of the feed. It was still on its backup 45 s after the preferred relay was ready
again.

## Cause

It changed its endpoint only after a failure.

## Fix

Every 10 to 20 s it logs on at the preferred endpoint beside its session, and moves once that path is measured, unless
the relay is degraded or [behind](return-to-lagging-relay.md).

## Cost

The client has two sessions for about a second.

## Test

`test_returns_to_preferred_relay_once_it_is_healthy` in `python/tests/test_relay_changes.py`
