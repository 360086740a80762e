# A client was live although its last batches had been removed on the path

Found by an independent model tester of the clients.

**Symptom.** A proxy removed ciphertexts with their keys from the data connection, and forwarded the heartbeats. `tail --no-follow` exited with 0 after 32 of 84 records.

**Cause.** A heartbeat said that the stream had caught up, but not with which batch. Only a later key revealed a gap.

**Fix.** `Heartbeat` names the stream's next batch. A client that lacks an earlier one is not live, and reconnects after about a second.

**Cost.** Eight bytes in each heartbeat. The field is appended, so clients of 0.2.0 keep working.

**Tests.** `CorruptCiphertextTest.isNotLiveWhileBatchesAreWithheldAndHeartbeatsPass`, and `test_leaves_relay_whose_heartbeats_pass_while_batch_is_withheld` in `python/tests/test_relay_changes.py`.
