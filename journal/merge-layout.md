# Making the leader's merge keep up

**Problem.** The first complete system acknowledged 0.8 million orders a second of the 2 million
offered, and never recovered from the backlog of its cold start. There were four causes, found one
after the other. Runs are `peak.toml` cut to 6 s, three each on an otherwise idle 32-core virtual
machine whose host is shared, unless noted.

| Step | Acknowledged, M/s | Latency p50 |
|---|---|---|
| First version (one run, loaded machine) | 0.7 to 1.1 | 12 s |
| 1. Read a lagging ingress 8 ms ahead | 1.5, 2.0, 2.0 | 2.7 s, 82 ms, 67 ms |
| 2. Constant work per gateway and batch | 2.0, 1.7, 2.0 | 47 ms, 4.2 s, 30 ms |
| 3. Shared rings (before: 2.0 each; 6.0, 5.6, 4.7 s) | 2.0, 2.0, 2.0 | 19, 21, 15 ms |

Other parts changed between the rows, so only the third has a like-for-like comparison.

**1. Flow control starved the laggard.** With a backlog, the leader paused every ingress that had
closed beyond the horizon. Ingresses that were ahead kept the backlog high, so the one behind was
paused after each fragment, and each batch advanced by one slot. An ingress is now read a few
milliseconds ahead whatever the backlog.

**2. Each batch walked every queued run,** three times, for the bound, the outcomes and the oldest
fragment. A profile showed 30% of the thread there. The larger the backlog, the slower it drained.

**3. Per-gateway buffers.** The thread still needed about 400 ns an order, spread over the first
touch of each object. A pointer chase explained it: on this machine a load costs 9 ns over 2,000
scattered pages, 46 ns over 10,000 and 200 to 320 ns over 50,000, with or without huge pages in the
guest. The merge had a byte queue, an index array and an outcome history for each gateway. It now has
one ring of runs and one of records in arrival order, one array of batch indexes, and one queue of
recent outcomes, from which only unconfirmed ones are filed by gateway.

**4. Backpressure that did not hold.** After a failover the new leader ran out of heap. The transport
read the socket before it delivered the frames that had waited during a pause, so each pause cycle
read 512 KB and consumed 40. It now delivers first.

**Wrong guesses.** The disk was suspected first: three writers of 768 KB blocks with `O_DSYNC` got
625 MB/s each, six times the need. For the heap exhaustion a run that never finishes was suspected,
until a profile showed the transport's copy.

**The batch interval** also fed the backlog. It was 1.5 times the relays' whole cost per batch, bytes
included: T = 1.5 (f + uT) diverges as the relays' utilization u nears two thirds. It now covers only
the cost per message, and the leader ignores it while it has a backlog.

## Beyond the peak rate

**Problem.** Offered 5 million orders a second in `high-rate.toml`, the leader acknowledged 2.1 million,
and its merge took 200 ns an order. Its profile was flat and made of cache misses: the machine has no
usable shared cache ([checker](checker.md) has the latencies), and the orders that wait for their slot
alone exceed a core's own.

`MergeBenchmark` ([since replaced](leader-merge-cost.md), like the sort's helper thread) timed the merge alone at 6 million orders a second. The system
column is the highest rate acknowledged for a second under a backlog. Each is one run, the thread counts
and other parts changed between the rows, and `perf` ran for two seconds of each.

| Step | `writeBatch` alone, ns an order | System, M/s |
|---|---|---|
| Before | 87 to 89 | 2.1 to 2.3 |
| 1. Three passes instead of queue, run and record for each order | 81 to 83 | |
| 2. Fixed-length copies of short payloads; a byte table of margins | 66 to 67 | 3.1 |
| 3. Runs read in arrival order; no byte count unless payloads are long | 67 | 3.6 |
| 4. Prefetching loads; lookahead 3 ms instead of 8; 8 entries in flight instead of 4 | | 4.4 |
| 5. Fewer outcomes filed by gateway; the sort on a helper thread | | 5.4 to 6.3 |

**2.** `Unsafe.copyMemory` for 24 to 40 bytes was the largest single item; 48 bytes through a
`VarHandle` took a third of the time. The margins of 600 gateways are 1.4 MB of `int`s. One byte a pair, in
units of 8 ns, decides all gaps but those in the last unit.

**4.** A record's position depends on its predecessor's length, so parsing waits for one cache line at a
time. Loading the lines of 32 runs first lets the misses overlap.

**5.** Outcomes left the shared queue after 512 KB, which at these rates is before their confirmations
arrive, so nearly every block was filed by gateway. A section now stays until 31 of 32 blocks are
confirmed. Waiting only for half of them gained nothing. The sort needs only keys, and reading the records
needs only each gateway's count, so batches of 4,096 orders or more do both at once. The helper sleeps
between batches, and the leader sorts by itself if the helper has not started.

**What did not help.** Batches of 4,096 orders with 1 ms of lookahead, to fit the cache: 160 ns an order
as before, and 2.2 to 2.7 million a second. Huge pages with the serial collector: 74 to 88 ns against 81 to
83. Polling neighbours were suspected of sharing the core, but 30 spinning threads slowed a C loop no
more than its own variation. `perf record -a` at 499 Hz lowered the leader's rate from 5.0 to 3.5
million a second, so the early profiles overstated every cost.

**What remains.** About a fifth of the thread is bulk copies, decryption and checksums, and a tenth waits
for the helper. Ten million a second would need the sockets on a second thread, and 1.6 GB/s for three
replicas, which is about all that one virtual disk takes.

## On hosts with steal time

**Problem.** In [the full job](full-job.md) the thread takes about 330 ns an order, two thirds of a core. A leader with 27 to 42% of steal time refused 35 to 46% of the orders,
while megabytes of fragments waited in its sockets.

A throwaway variant of `LeaderWarmUp` timed the whole thread without its sockets: 600 gateways with Zipf rates, batches of 3.5 ms, a node's JVM options, and a loaded machine.
The shares are from one profile before and one after, in percent of the earlier total.

| Change | Before | After |
|---|---|---|
| One range check for each short payload, instead of twelve | 7.9 | 3.1 |
| A batch's gateway ids decoded in bulk, which followers do too | 7.6 | 2.4 |
| Columns written 64 bits at a time | 5.4 | 3.9 |
| Fields copied to locals in the loops; one scan of each run instead of two | No gain | Reverted |
| All together, ns an order in four concurrent pairs | 272, 283, 294, 313 | 224, 263, 264, 265 |

**What stands in the way.** No remaining method has 10%. The JVM's default trap limits would save another quarter (358 and 387 ns against 279 and 300), but the
[first failure then invalidates the compiled code](peak-regression.md), and the limit cannot be set for one method. More inlining saved nothing, and Agrona's bounds checks cost 3%.
Reading and decrypting on another thread would save a tenth, and is not built.
