# A recording stayed unsigned on a relay that its credentials lacked

## Symptom

Found by an independent model tester of the feed. Both feeds moved to an added relay, but both recorders kept dialling the dead one, and said nothing until their end.

## Cause

A relay sends its endpoints with a session, or when they change. A recorder has no session.

## Fix

Each delivery carries the relays that its feed knows, and the recorder tries those too. Sending the endpoints at the logon would not help a recorder whose listed relays are all gone. The first failed request logs a warning.

## Cost

An ordinary change of relay can log one warning.

## Test

`RecorderConnectionTest`, and `test_warns_and_then_signs_on_relay_that_its_credentials_lack` in `python/tests/test_recording.py`
