# A publisher's flood delayed other firms' orders without limit

Partly fixed. Found by an independent model tester of the limits, on real processes of 0.4.0. It defeats [the limit on queued results](publisher-burst.md).

**Symptom.** A publisher sends 16-byte results in 100,000 topics as fast as backpressure allows. Orders at the other ingress wait 8 to 15 s instead of about 0.3 s, and in one run 24,000 were then refused as `OVERLOADED`.
With 16,000 topics they waited 1.4 s, and at the publisher's own ingress under 0.4 s.

**Cause.** Queued results count towards `OrderMerger.isBacklogged`, although they need no horizon. `SourceManager` then pauses every source that is 3 ms ahead of the horizon, also one with almost no orders.
So the horizon gains about 3 ms for each batch, while a batch of results takes over 10 ms once the topics exceed the 32,768 of `StreamTable`.

In simulation the wait grows without limit only if the leader polls the publisher's worker first, which refills the backlog before the other is read. In the opposite order it stayed under 0.5 s.

The limit of 2 MiB for each worker had the same mistake at the ingress: it is a length, and a slow leader takes 11 batches for it, times the number of workers with a publisher.
A fragment is unresolved until its results are, so the orders of that worker counted as a backlog for that long. With four publishers, the simulation refused 1,323 of them.

**Fix.**

- Results, and the finished runs that the ring holds behind them, are no backlog, so they pause no source. Each batch takes the due orders, and up to 4,096 results or 192 KiB. A batch that leaves results behind counts as full, so the next follows at once.
- `ResultWindow` limits a worker's unresolved results to 128 KiB plus those that the leader has resolved in an order's round trip and 30 ms. The order's round trip keeps a backlog of orders from starving the publisher.
  Only 60 ms of that backlog count, since on a slow link or disk the results cause it.
- [A result in one of many topics costs less](../private-results.md#the-cost-of-a-result).

On real processes, 2,000 orders a second ran beside 15 s of flood in 100,000 topics. Each row is one run of 7 nodes and both clients on 7 CPUs of a busy machine. No order was refused as `OVERLOADED`.

| Flood | Results a second | An order's longest wait |
|---|---|---|
| 16 bytes, at the other ingress | 543,000 | 76 ms |
| 16 bytes, at the same ingress | 563,000 | 211 ms |
| 16 bytes, from four publishers | 528,000 | 103 ms |
| 1,024 bytes, from four publishers | 110,000 | **613 ms** in the first 6 s, and 207 ms afterwards. About 12 orders were refused as late |

**Open.** The last row misses the target of 300 ms. We did not trace it; the first use of the relay's spool and of the new code both fall in those seconds. On 4 CPUs that other jobs saturated, the longest wait was 2.3 s, and 311 ms before the flood.

`SlowLeaderResultTest` is an expected failure. With a twentieth of a core for each replica, one publisher's flood raises the longest wait from 58 to 76 ms to about 460, in two seeds. That the real run had the same cause is not shown.

**Cost.** After a pause, a publisher's window starts at 128 KiB instead of 2 MiB, and about doubles in each round trip.

**Test.** `ResultFloodTest` has one to four publishers, at the trader's worker and at others, with payloads of 16 and 1,000 bytes. Virtual time does not pass while results are labelled, so it sets the duration of a batch to 25 ms.
Before the fix, orders waited 0.5 to 1.6 s or were refused in four cases, and the worker retained 3.7 and 9.6 MB in the other two. Now they wait under 150 ms, and the batches stay 90% full of results.
