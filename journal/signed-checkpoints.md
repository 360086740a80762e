# Signed checkpoints

## Problem

A model that tried the service as an exchange changed a buy to a sell in a recording, recomputed the checksums, and `verify` found no difference.
A firm with only the role `results` could not record at all, so the exchange had to choose between confidential orders and a verifiable ordering.

## Who signs

Only the last option was built. The costs of the others are computed from SHA-256 at 1.3 GB/s and a feed of 73 MB/s.

| Option | Cost while nobody records | Verdict |
|---|---|---|
| The leader logs a signed hash chain every second, with one root for each view | 6% of a leader's core for the full feed, and a second encoding of every batch for the ordering view | The plan, rejected. The leader's CPU limits the full job. It changes the log's format and the replicated state, a new leader must hash its predecessor's tail, and old logs stay unsigned. A recording would have to start and end at checkpoints, of which a halted market has none |
| An edge signs the keys and digests that it has sent to a session | None | Rejected. It is cheapest, and would also prove the late marks. But the last second of a failed session has no signer, the signature would take the release thread's time, and it would prove only what one edge says |
| **A replica signs any committed range on request** | None | Chosen. The reply depends on no session and no leader, so replay, failover and old logs need no case of their own |

The price is that a firm holds no proof until it asks, and the exchange could refuse one firm. That firm knows within a second, and can stop trading.

- **A checkpoint hashes the batches' digests,** not their bytes. A follower then reads and hashes a recent batch once for all firms.
- **The request takes the path of a replay,** which prefers followers, and refuses a batch that the release position does not confirm.
- **A reply covers what 50 ms allow.** The 2 MiB limit of a replay would be 27 ms of the peak feed, so a firm with a longer round trip could never keep up.
- **The recorder has a connection of its own.** In the session, it would have needed a case for every switch between relays.
- **A firm gets only the digest of the feed that it may read.** With the full feed's, it could test guesses of an order.

## The ordering feed

An edge makes it from the full batch, once for each worker, and only while a session asks for it. The leader and the tree carry nothing more.

We first meant to include the tie seed, which `verify` needs. But the results-only feed has the running hash, a CRC-32 of the full batch, and the seed
is all that masks it: with the seed, a batch of one order gives its payload away to a few guesses. So `verify` takes each tie in the order that the batch
shows. That reproduces the result of any seed. A tied entry that is inserted in its final order passes the same neighbours, and stops at a
predecessor that it did not pass before.

## What a signature of the batches alone would miss

Each was found by reading the verifier as its adversary, and has a test in `CheckpointVerifierTest`.

| Edit | Check |
|---|---|
| A recording that starts between models stores the model beside its first batch | The first checkpoint covers it, and must name that batch's model version. A firm could otherwise have an older model signed |
| A record points to another model in the file | The pointer is recomputed |
| The file's sync marker is set to eight bytes of the firm's own order, which holds a forged record for a search to find | No record may contain the marker |
| A full recording is described as the ordering feed, which turns off two checks | The view is signed |

The recording's checksum changed from CRC-32C to CRC-32, which Python's standard library has.

## Review

A model that had not written the code found no edit of bytes that passes, and three gaps.

| Finding | Change |
|---|---|
| It forged a recording with the key of a removed relay, because any certificate of the CA may sign | `verify` prints the signers, and `--signers` limits them. A role in the replicas' certificates would make that the default, and is not built: it needs new certificates at the upgrade |
| Signed ranges from before and after a restore can be joined | Python checks the continuity, and `verify` prints the epochs. The ordering feed has no hash that it can check |
| Python yielded the ordering feed's empty payloads as if they were signed orders | It needs `includes_ordering` |
