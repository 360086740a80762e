# Large batches to slow participants exhaust an edge relay's heap

Found by an independent model tester of the limits, on real processes of 0.4.0.

**Symptom.** 800 participants on an edge with eight workers and a heap of 1 GiB fall behind batches of 1 MiB. After 8 to 18 s the relay exits with `OutOfMemoryError`, in four of four runs, and all of them lose the feed.

**Cause.** The limit of 256 MiB counted queued bytes, and not the memory behind them. Each session had its own copy of a ciphertext, which `ByteQueuePool` rounded
up to a power of two. The limit was applied only every 50 ms, and each worker pooled another 32 MiB.

**Fix.** `ParticipantMemory` counts capacities, and each growth is reserved first. The pool gets a sixteenth of the limit.

Counting alone would disconnect healthy participants: 100 that each queue most of one batch of 1 MiB exceed a worker's 32 MiB. So if a copy for each connection would take over half of the limit,
a connection reads the batch from the spool in parts of 64 KiB (`Connection.sendShared`). A stalled reader then holds 64 KiB, and stays connected.

| The relay's other limits | Finding |
|---|---|
| Fetched history | It omitted 512 bytes a batch, and was counted after its arrival. A request now reserves a full reply, and readers wait for that in turn |
| A firm's incomplete messages, and its topics | Not counted: 2 MiB and up to 5 MiB for each connection. They now are |
| The spool | Its spare chunks exceeded `spool_bytes` by up to 88 MiB. They now count |
| `StripeAssembler` | 32 spare assemblies of any size were not counted. They now are, up to 16 MiB. No test covers this |
| `RecentHistory`, the stripe ring, the delivery record, the queues of keys | Correct, or of a fixed size |
| `ResultCache` | No limit but its eight slots, which keep their largest size: by reading, up to about 50 MiB a worker after batches of 2 MiB of results. Unchanged |
| `FetchServer` | One batch beyond 256 KiB for each requesting relay, with no total. Unchanged |

So `ResultCache` and `FetchServer` have no limit on their total memory. That is known only by reading: no run has exhausted a heap through them.

Three growths are counted just after they happen: one read of an incomplete message, a reply's last batch beyond its reservation, and copies in the benchmark's impaired connections, which do not share.

**Cost.** A connection that reads from the spool is closed if the batch is evicted first, and the client resumes from history. `spool_bytes` holds up to 88 MiB less history.

**Test.** Four tests of `RelayLimitsTest` fail without the sharing and the reservations, at 12 to 30 MiB in a worker that may hold 8. `SpoolTest.countsSpareChunksTowardCapacity` and `NioNetworkTest` cover the rest.
