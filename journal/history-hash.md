# A running hash and an epoch in every batch

**Problem.** Replay once delivered a batch that never committed, and a participant that was ahead of a restored log
joined two histories. In both cases the batch and sequence numbers were consecutive, so no reader could notice.

| Option | Why not, or why |
|---|---|
| SHA-256 chain | 1.6 GB/s, so about 5.5% of the leader's busiest thread and of every participant at 88 MB/s (computed, not built). The feed is already authenticated; the hash only has to detect faults |
| CRC-32C | As fast as CRC-32, but not in Python's standard library |
| Hash in the key message | Every path (live, catch-up, recording, log) would need its own copy of it |
| **CRC-32 of the batch, folded into 64 bits, in the next batch's header** | Every reader of batches checks it with the same two calls, whatever path the batch took |

One differing batch is missed with probability 2^-32. A plain CRC chain could lose a difference later with the same
probability at each batch, so the previous hash is multiplied by an odd constant and added.

A client can confirm the hash of a batch only by its successor, so [the replica does that first](bugs/wrong-last-batch.md).
The hash makes such a defect loud; it does not replace the fix.

Batches of format version 1 count as hash 0. Hashing them too would have made a replica that starts from a version 1
snapshot disagree with one that replays the whole log.
