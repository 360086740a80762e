# The leader's cost from a fragment to a finished batch

**Problem.** The sequencer thread carried 5.7 million orders a second on a quiet host, but about 2 million with 2,000 gateways or a fifth of steal time. The floor is 25 to 45 ns an order.
[The earlier work](merge-layout.md) had left a flat profile.

**Method.** `bin/leader-benchmark GATEWAYS RATE INTERVAL_MS` runs a whole `Sequencer` on the Zipf fragments of five sources, with a node's JVM options, and prints the thread's CPU time. It has no sockets.
An interval of 0 is a backlog. It also prints the history hash, which the new selection and the new neighbour pass left unchanged at fixed intervals. Figures are from a 32-core virtual machine that ran nothing else,
unless they are marked *busy*: those are single runs beside builds, and vary by a third.

## Where the time went

A profile of the real leader in `many-gateways.toml`, saturated at 1.6 million a second (*busy*), showed costs that a benchmark of the merge alone did not have.

| Share of the thread | Why |
|---|---|
| 15% selecting | Frames had stretched to 20 ms, and over 131,072 orders were pending. Each time then went through a sorted queue of its gateway |
| 8% yielding | It waited for the unpinned thread that sorted |
| 10% passing over runs | Two passes over the pending runs in each batch, for records, bounds and retained fragments |
| A share of each gateway's cost | A backlog's batch covered 3.5 ms: 7,000 orders of 16,384 at 2 million a second, and 1,750 at 500,000 |

After the changes, 20 gateways cost about 65 ns an order, and runs of 3.5 orders about 220 (*busy*). A run thus costs as much as eight orders, from its header to its outcome and with its share of the batch.

## The changes

Nanoseconds an order for the whole thread in a backlog, in three runs of each commit and of its parent, with three processes at a time. Other changes lie between some rows.

| Change | 2,000 gateways, 2 million a second: before | After | 600 gateways, 10 million: before | After |
|---|---|---|---|---|
| 1. Select from runs | 226, 203, 224 | 191, 184, 180 | 151, 156, 150 | 124, 119, 134 |
| 2. Full batches | 191, 184, 180 | 194, 159, 175 | 124, 119, 134 | 134, 114, 127 |
| 3. Overlapping misses in the margins | 201, 162, 172 | 151, 146, 148 | 132, 124, 119 | 118, 119, 130 |
| 4. Columns packed into an array | 151, 146, 148 | 158, 151, 140 | 118, 119, 130 | 106, 107, 116 |
| 5. Sources listed by gateway | 147, 161, 137 | 159, 141, 133 | 105, 109, 111 | 101, 102, 104 |
| 6. A linear scan for a run's due orders | 135, 155, 134 | 152, 152, 138 | 106, 111, 116 | 98, 110, 112 |
| 7. Five arrays fewer | 152, 152, 138 | 139, 135, 137 | 98, 110, 112 | 107, 98, 98 |

The ranges are apart only for 1, for 3 with 2,000 gateways, and for 4 and 5 with 600. The benchmark always sorted on its own thread, and never holds 131,072 orders, so it shows neither of the first two costs above.

1. Since [the rule for bursts](bursts.md), a gateway's times ascend, so they need no structure of their own. Each order gets 16 bytes beside its record, and a batch takes a prefix of each due gateway's runs.
   Exact counts and lengths make the span a plain search, which replaced the sorted queues and the heap. A fragment counts its unfinished runs. A declared bound is the largest among the gateway's runs in the batch,
   and no longer includes later runs. The thread sorts by itself. One gateway's orders and results can no longer be queued together, so such a run closes the session.
2. A source is read ahead by the span that fills a batch at the recent rate, from 3 to 50 ms. From 310,000 orders a second on, 64 entries in flight then cover about a million orders.
3. With 2,000 gateways the table has 4 MB. The old scan had no branch, but so many instructions for each lookup that few misses overlapped. Each gateway's largest margin now excludes the distant pairs,
   and a loop that only loads fetches the rest. The sort and the pass fell from 18% to 8% of the thread (*busy*). `BatchOrdererTest` now compares the result with its definition.
4. With trap limits of 0, the loop that called a buffer took 6.3 ns an order for three columns, against 3.1 with the JVM's defaults. It now takes 2.0 (*busy*, the best of 20,000 calls).
5. Finding each record's source waited for the previous record's store.
6. The binary search took 9% of a real leader at 8 million a second. The benchmark shows no gain from replacing it, and the real leader was not profiled again.

The profile gives the rule for bursts 0.2 ns an order, in a loop of 2 ns (*busy*), so it is unchanged.

## The whole system

Three alternating runs of 8 to 10 measured seconds. The later commits also have other changes, notably in applying entries. The first two rows precede changes 6 and 7, and reading on a second thread.
The fifth of each CPU was taken by a process that spun for 1 to 4 ms at a time. The vCPUs waited for their host for 2 to 64 s in the earlier commit's runs, and for 1 to 18 s in the later ones'.

| Load | Before (00354d62) | After (1bace497; the failovers after change 7) | Target |
|---|---|---|---|
| `many-gateways.toml`: refused; p50 | 12, 18, 10%; 1,330, 402, 236 ms | 0.002, 6.0, 0%; 118, 165, 133 ms | 0.01%; p99 50 ms |
| `double-rate.toml` without a fifth of each CPU: refused; p50 | 37, 22, 24%; 195, 171, 171 ms | 17, 2.1, 9.5%; 203, 28, 861 ms | 0.01%; p99 100 ms |
| A killed leader's outage at the peak rate, ms | 210, 210, 198 | 198, 208, 193 | No worse |
| A paused leader's, ms | 228, 242, 339 | 246, 228, 238 | No worse |
| Those runs: refused orders; accuracy gain | 0, 0, 25; 0.95, 0.94, 0.95 | 39, 0, 2; 0.95, 0.93, 0.95 | No worse |
| Those runs: merge p50 on each leader, µs | 419 to 872 | 224 to 315 | |

**Both targets are missed in these runs,** and so was 10 million a second: a real leader acknowledged 5.3 million before it read on a second thread.
With 2,000 gateways, 69 to 100% of the slowest batches now wait for gateways, whose load threads were 11 to 17 ms late at p99; the refusals are all `WINDOW_CLOSED`. Without a fifth of the CPU they still wait for the sequencer.

## What failed

| Attempt | Result |
|---|---|
| Batches of 8,192 orders, to fit the second-level cache | 143 to 148 and 107 to 117 ns, against 135 to 139 and 98 to 107 |
| Loading a run's payloads with its index, instead of before the copy | 135 to 136 and 95 to 106 ns; with both, 137 to 147 and 92 to 103. No clear gain |
| Compacting the records more often; a ring of 262,144 runs; huge pages with the serial collector | No difference beyond the noise (*busy*) |
| Separate loops for a column's minimum and maximum | 6.9 ns instead of 2.0: C2 vectorizes the two reductions together, but neither alone |
| More inlining | 180 ns against 172 (*busy*) |
| The JVM's default trap limits | They saved 17 to 20% before these changes, and 7 to 21% after. Not adopted: the launcher does not know a node's roles, and [an election then invalidates the code](recovery-load.md). No failover was timed with them |

**Wrong guess.** Removing the passes over pending orders was expected to halve the benchmark's cost. It saved a sixth, apparently because the misses of the first pass to touch a record moved to the next.

## What stands in the way

- **About twenty passes of 1 to 5 ns each.** With everything in the cache the thread takes 65 ns an order, of which the merge has about 45. No method has a tenth.
- **The cache.** An order waits for a frame interval between its arrival and its batch, which at 8 million a second is several megabytes, and a core has one. A real leader at that rate took 180 ns an order, against about 100 in the benchmark.
  Loading the index and the payloads again was a fifth of that.
- **One thread.** Sorting, packing and gathering are two fifths of the real thread, and depend only on the selection. A second thread could do them for one batch while the first selects the next.
  Unlike the removed one, it would have to be pinned, and the proposal would have to be asynchronous. That is not built.
