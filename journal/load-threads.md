# The load generator's threads

## Problem

On one machine the load generator shares the cores with the service, and its delays are part of the measured latency.
The service waits for the slowest of 600 gateways, so a stall of any one load thread reaches every order.

All figures are from the 32-core development machine while other jobs kept its load average between 30 and 90, mostly
in single runs. They show where time goes, and are not results.

## The schedule

A global schedule would need a merge across gateways. Independent Poisson processes sum to a Poisson process, so each
gateway has its own cursor and seeded stream instead. The orders are then the same however gateways are divided among
threads or machines.

## Where a gateway thread's time goes

`perf` at the peak rate, 8 threads, as a share of their samples:

| | Every client visited, each order submitted when due | Due times in one array, orders submitted in groups |
|---|---|---|
| The duty cycle's own loop | 17.4% | 7.5% |
| Schedule, clock, payload, recording and the library's `submit` | 5.6% or more | 4.3% or more |

The kernel takes half of the samples, and TLS much of the rest. A frame costs about 10 µs with its share of replies.

- Visiting 75 client objects between system calls missed the cache each time. The loop now scans one array of due times,
  and a network event clears its client's entry. Both columns include idle polling.
- Submitting an order as soon as it is due touches a different gateway's buffers each time. Only the first order of a
  frame can affect when the frame leaves, so the others now wait for the frame or for a group of 64. The wrong guess was
  that this would bring an order to tens of nanoseconds: 4.3% of 8 cores is 170 ns. Most gateways send only a few orders
  per frame, so each frame still starts with cold memory.

## Which client goes next

A thread visited its due clients in index order. At 85% utilization a client could wait for a whole pass, and frames left
1.9 to 2.7 ms late at p99 in five runs. A slot waits for the last of 600 frames, so that p99 was in the median window. The
thread now serves the earliest deadline, and no longer wakes a periodic gateway for its first order. With seven threads,
frames then left 0.38 ms late at p99. Earliest deadline alone, in a run with eight threads and 5% stolen time, still gave
1.9 ms.

## A cold load generator

In the first second of `fanout.toml` a cold load generator ran so late that the service refused 27,318 orders, and in
`peak.toml` 315,000 to 479,000.

| Option | Verdict |
|---|---|
| Send extra orders to the cluster before warm-up | Also warms the service and teaches it the clocks, which hides its cold start. Rejected |
| Call the hot methods with synthetic data | Misses TLS, the client library's states and the real call sites' profiles. Not tried |
| **Run a 3 s version of the scenario against a separate cluster** | First-second refusals: 1 in `fanout.toml`; 1,908 and 22,075 in `peak.toml`. Adds about 5 s to a run |

The service now gets the full rate from its first millisecond, which exposed an unbounded inbound queue on the leader.

## Garbage collection

The JDK's TLS allocates about 500 MB/s in the load generator at the peak rate. With a 3 GiB heap, ZGC collected every 2 s,
for 0.2 to 0.3 s, with three safepoints of 0.2 to 3.3 ms each. Most of a safepoint was reaching and leaving it on busy
cores, not the 15 to 140 µs of work. Large hosts therefore get a 10 GiB heap.

## Thread counts

`ThreadLayout` first gives each tier what its throughput needs, at 75% utilization, and keeps 8 cores for replicas, the
checker and background threads. The first version shrank all tiers in proportion to what they could use. That left
`fanout.toml` one gateway thread for 600 gateways, because 1,000 participants can use any number of threads.

- **Participants of one relay worker share a thread,** which reads each key while the worker sends the next.
- **Participants that a fault names share a separate thread.** Their replay and TLS handshakes would otherwise delay
  healthy participants, which would not happen on separate machines.
- **At most two workers per relay.** With 1,000 participants, two relays of three or four workers collapsed into replay in
  all three runs, with the relays' collectors using 1.5 to 2 cores. Five relays of two workers did not, in two runs. The
  collapsed runs also differed in their thread counts, so this is an indication only.
- **The load threads are pinned** in the same way as the service's (`cpu-pinning.md`).

## Two cores

Per-thread accounting of `smoke.toml` on two cores showed C2 compilers using 0.65 to 0.8 cores for the whole run.
Stopping at C1 was worse, because only C2 has the AES-GCM intrinsics, and participants fell behind. A lower priority for
the compiler threads was also worse: 99.99% of orders were refused. [Small hosts](small-hosts.md) has what worked.

## When the benchmark stops waiting

After the load, the benchmark waits until 20 s pass without an outcome or a delivery, and then fails the run if an order
is unresolved. `every-fault.toml` failed that way twice, with no violation: once on five cores while a peak run had the
machine, and once on two cores shared with other jobs. In the second run the three replicas needed 24.6 s from their
restart to the first outcome; one took 14 s to load an almost empty log, most of it JVM start. An earlier run on six cores
passed with a restart of 7.3 s. [A full restart on two cores](small-host-restart.md) has the fix.

## Threaded clients

Four gateways and two participants use the clients that have their own thread, in a second process. An order's stamp is
its scheduled time, but an application thread wakes at least 50 µs after that. A frame that leaves in between promises
that no earlier stamp follows.

| Option | Verdict |
|---|---|
| Let `submit` stamp the order, and call that its true time | Races of 15 µs would no longer be races, and a slow client would slow the schedule. Not built |
| Submit only from the client's thread | Leaves out the handoff between threads, which is what differs from the embedded client. Not built |
| **The application thread submits, and a frame's clock reading first submits what is due** | Kept |

Their events reach the checker over a Unix domain socket every 10 ms, in the format of the recordings.

## Baskets and larger orders at the peak rate

With a Zipf exponent of 1.2, baskets of 1 to 10 and payloads of 32 to 64 bytes, 0.3.0 refused 11% in one run, and 0.1.0 0.007%. The
11% did not recur, but two limits of the harness did. Each row has single runs of 30 s on an otherwise idle 32-core machine.

| Ingress workers, relay workers, participant threads | Log | Latency p50, ms | Acknowledgement p99, ms | Refused |
|---|---|---|---|---|
| 3, 5, 5 | Whole | 1,050, 946, 552 | 687, 3,090, 354 | 0.19, 0.55, 0.001% |
| 3, 5, 5 | 1 GiB retained | 1,240 under a profiler, 676 | 82, 48 | 0.008, 0.002% |
| **4, 3, 6** | 1 GiB retained | 7.7 | 26 | 0.006% |
| **4, 3, 6** | Whole | 17 | 1,430 | 0.03% |

1. **The participant threads were saturated** at 770 MB/s each, where the layout assumed 1,100. Decryption took 44% of their samples and
   digests 25%. A third machine held that layout at a p50 of 26 ms, so it is at the limit. The layout now gives such an audience two
   threads for each relay worker.
2. **The disk slows in mid-run,** as it did for [the peer](peer.md#the-peer-fell-a-second-behind): the commit's p99 was 191 ms with
   the whole log, and 5 to 12 ms with retention. `peak.toml` writes 13 GB too, so this may explain its occasional p99 of 200 ms. The
   harness still keeps the log, because 1 GiB is 8 s of history, and a scenario's participant may be away for longer.
