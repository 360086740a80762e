# A replay could not start under a model that every replica had lost

Fixed. Found by the independent model tester of [the fix for lost segments](lost-segment-blocks-replay.md).

**Symptom.** Segment 1 was zeroed on every replica. `tail` got none of ten orders near the start of the intact segment 2, and ended with an error. It worked at that segment's end.

**Cause.** A stream first sends the batch of the model in force, which lay in the lost segment. `FeedStream.handleFailure` continues without it only if it has expired.

**Fix.** A replica's `FetchEnd` marks damage, in a field that was 0 with `UNAVAILABLE`. If every replica still answers so after 3 s, the stream continues without the model, as it does after retention.
Continuing after every `UNAVAILABLE` would deliver orders without their model whenever the replicas are briefly unreachable.

**Cost.** Such a replay starts 3 s late. It still fails while a replica is down, or runs 0.4.0.

**Tests.** `FeedReplayTest.deliversWithoutModelThatEveryReplicaHasLost` and `waitsForModelThatOneReplicaMayHave`.
