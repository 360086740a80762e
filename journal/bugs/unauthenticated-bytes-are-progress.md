# A feed hung on ciphertexts without keys, or on a repeated heartbeat

## Symptom

Found by an independent model tester of the feed. Behind a proxy that dropped only `Sealed` messages, neither client delivered, moved or timed out in 30 s. A model that reviewed the code found that one repeated heartbeat has the same effect.

## Cause

Every ciphertext restarted the idle and connect timeouts, and no client checked the nonce of a `Sealed`.

## Fix

Nonces must rise, and a heartbeat that is older than the idle timeout is no progress. Ciphertext cannot be ignored altogether, because a batch of 2 MiB takes seconds on a slow link.
It counts only as far as a relay can send it before a key: one long ciphertext, and 256 KiB more. Its time extends the connect timeout, but does not restart it.

The first attempt only deferred the connect timeout while a session was transferring. `FeedProgressTest` failed: a change of relay in the middle of a slow batch then timed out at once.

## Cost

A path that forges 8 KiB a second can hold one session for about five minutes, since that looks like a slow link.

## Test

`WithheldKeyTest`, `python/tests/test_data_validator.py` and `protocol/vectors/data-validator.json`
