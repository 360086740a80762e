# Open: large batches to slow participants exhaust an edge relay's heap

Found by an independent model tester of the limits, on real processes of 0.4.0.

**Symptom.** 800 participants on an edge with eight workers and a heap of 1 GiB fall behind batches of 1 MiB. After 8 to 18 s the relay exits with `OutOfMemoryError`, in four of four runs, and all of them lose the feed.
It should disconnect the slowest at 256 MiB. With up to four workers it survived, with a full heap.

**Cause,** from reading and the test; no heap dump was taken. `RelayWorker.limitQueuedBytes` counts queued bytes, and not the memory behind them. `FeedWriter` copies a whole ciphertext into each session's queue, which `ByteQueuePool` rounds
up to a power of two, and which keeps that size until it is empty. The limit is applied only every 50 ms, and each worker pools another 32 MiB. By reading, the ingress's limit in `SessionTable` has the same flaw.

**Fix.** None was attempted. The queues could share one copy of each ciphertext, or the limit could count their capacity.

**Test.** `RelayLimitsTest.limitsHeapOfStalledLiveReaders`, an expected failure, in which the send queues of a worker that may hold 8 MiB occupy 12 MiB. It covers neither the pool nor the 50 ms.
