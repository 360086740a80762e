# One slow link to a replica held up the replay of old history

Found by a model that read the relay, and reproduced in simulation.

**Symptom.** With 50 kB/s from one follower, each reply of 2 MiB took 40 s, although the other replicas were idle.

**Cause.** Any data restarts a link's idle timeout, and only a gap was requested from a second source.

**Fix.** After 1 s, old history is also requested from the next replica. The first complete reply counts. This needs two idle
replica links, so that [one remains for gaps](history-fetch-delays-gap.md).

**Cost.** A relay that gets under 2 MiB a second from every replica, also because of `history_rate_bytes`, fetches the same batches from several. While only one other replica is connected, a slow link still holds up the replay.

**Test.** `CatchUpTest.servesOldHistoryFromAnotherReplicaWhileOneLinkIsSlow`.
