# A repeated key ended a participant's feed

## Symptom

Further `Key` messages for a pending batch could throw `IllegalStateException`, which ends the feed. A malformed message should only close its connection.

## Cause

Each key replaced the previous one. If they alternated between a session tag and a digest, the client computed one tag twice in a row, and the JDK's
ChaCha20 refuses to repeat a key and a nonce.

## Fix

A relay sends one key for each batch of a session, so a second is a `FormatException`.

## Test

`FeedVectorTest.rejectsAFurtherKeyOfAPendingBatch`
