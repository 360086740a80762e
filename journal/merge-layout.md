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
