# One flipped header bit stalled or ended a Python feed

## Symptom

Found by an independent model tester of the clients. A flip in the `batchNumber` of a `Ciphertext` stalled the feed
without an error, and one in `blockLength` raised `ServiceError`.

## Cause

The client noticed a lost ciphertext only if it had another with that number, and decoded the header outside the code
that turns errors of the data connection into a reconnection.

## Fix

It reconnects if the header is malformed, if a sealed key lacks its ciphertext, or if any key does for 20 heartbeats.

## Cost

None.

## Test

`test_recovers_from_flipped_bit_in_ciphertext_message` in `python/tests/test_relay_changes.py`
