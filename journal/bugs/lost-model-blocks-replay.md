# A replay cannot start under a model that every replica has lost

Open. Found by the independent model tester of [the fix for lost segments](lost-segment-blocks-replay.md).

**Symptom.** Segment 1 was zeroed on every replica. `tail` got none of ten orders near the start of the intact segment 2, and ended with an error. It worked at that segment's end.

**Cause.** A stream first sends the batch of the model in force, which lay in the lost segment. `FeedStream.handleFailure` continues without it only if it has expired.

**Why it is open.** Continuing after every `UNAVAILABLE` would deliver orders without their model whenever the replicas are briefly unreachable. The fix needs a reply that tells damage on every replica from that.

**Test.** `FeedReplayTest.deliversWithoutModelThatEveryReplicaHasLost`.
