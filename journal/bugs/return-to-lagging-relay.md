# A live participant returned to a relay that was behind

## Symptom

Found by a model that read the client for causes of [the losses after a relay's return](relay-return-under-load.md),
and reproduced in simulation.

## Cause

A candidate session took over at its first replayed batch, which is meant for a client that is itself behind.

## Fix

A client that is live on a healthy relay closes such a candidate, and tries again later. The Python client, which moved
before it subscribed, now also subscribes first, and waits for a live key or heartbeat.

## Cost

None.

## Test

`RelayReturnTest`, and `test_keeps_live_session_while_preferred_relay_lags` in `python/tests/test_relay_changes.py`
