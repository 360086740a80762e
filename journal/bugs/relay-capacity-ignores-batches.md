# A relay admitted more participants than it could send keys to

Found by a model that ran 4,000 participants on two relays at 1,000 orders a second.

**Symptom.** All logged on, and about 1,100 stayed live under load. Both relays reported a capacity of 4,096 and refused nobody.

**Cause.** The capacity counted only the cost per byte, on the assumption that longer batches absorb the cost per write. The interval
stops growing at `max_batch_interval`, 25 ms, and 2,000 keys at 13 µs take 26.

**Fix.** Each participant also counts one key and one ciphertext write for each `max_batch_interval`. A worker admits 1,406 before its
first measurement, and 1,071 at 13 µs a key. The measured batch rate would not do: it is zero while participants log on before the open.

**Cost.** A feed whose batches all fit into the key's message needs no second write, and is admitted as if it did.

**Test.** `RelayLimitsTest.admitsOnAnIdleMarketOnlyWhatTheLongestBatchIntervalCarries` and `SendCapacityTest`.
