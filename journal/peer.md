# Tuning the peer

**Problem.** A comparison with Aeron Cluster means nothing if the peer is badly set up. It is
Aeron 1.49.3 with three members, `fileSyncLevel=1`, dedicated spinning driver, recorder, consensus
and service threads, 4 MiB socket buffers, no bounds checks, no TLS, one client session (its best
case) and written archive pages dropped from the page cache every 50 ms.

Each row is one 8 s run after 6 s of warm-up, on the shared 32-core machine while builds were
running, so only large differences count.

| Rate | MTU | Terms | Fragment limit | File I/O | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 2M/s | 8 KiB | 16 MiB | 50 | 1 MiB | 1.9 | 4.6 |
| 2M/s | 8 KiB | 64 MiB | 50 | 1 MiB | 2.0 | 24 |
| 2M/s | 32 KiB | 16 MiB | 50 | 1 MiB | 2.1 | 30 |
| 2M/s | 8 KiB | 16 MiB | 200 | 4 MiB | **1.6** | **3.8** |
| 3M/s | 8 KiB | 16 MiB | 50 | 1 MiB | 2,960 | never caught up |
| 3M/s | 32 KiB | 16 MiB | 200 | 1 MiB | 8.1 | 1,000 |
| 3M/s | 32 KiB | 64 MiB | 200 | 4 MiB | 27 | 199 |

**Choice.** The bold row. Its p99 is well under the 9.4 ms measured for the peer before the project
began, so halving it is a much harder target than the one first written down.

**Wrong guesses.** A larger MTU was expected to help by saving system calls; it did not at 2M/s. Set
on the media driver instead of on the data channels, an MTU of 16 KiB or more made the run fail.

**Class path.** `aeron-all` bundles an older Agrona, so it lies in `lib/peer` and only the peer's
processes load it.

## Pinning the peer's threads

The service pins its polling threads (`cpu-pinning.md`), so the peer was given the same pinner for every busy thread of
its members and its client. At 2 million orders a second, alternating runs of 6 s:

| | p50, ms | p99, ms |
|---|---|---|
| **Not pinned** | 1.3, 1.3 | 3.4, 4.0 |
| Pinned | 1,694, 1.3 | 2,150, 84 |

The cause was not found. The comparison uses the setting that is better for the peer.

## `compare` ran the load on the wrong collector

The service was always slower under `compare` than under `bench`: a p99 of 23 to 38 ms at the peak rate against 7 to 12,
and a highest rate of 1.8 million against 4. We blamed the host. The launcher gave `compare` the options of a command-line
tool, so its load generator ran on the serial collector, and each pause stopped every gateway and participant. It now gets
the options of `bench`. The peer's client always had its own JVM, with ZGC.

With that change, the service's p99 at the peak rate was 6.8, 5.0 and 4.2 ms. Its three searches ended at 7.4, 5.9 and 3.8
million orders a second: the first held 7.4 million with a p99 of 7.1 ms, and the third failed at 4.2 million with 26 ms.
The trials at 9.3 and 11.5 million were marked invalid; `bench` at 11.5 million was void, with no violation.

## Two comparisons that disagree

| Commit and machine | p99 at 2 million a second, ms: ours; the peer's | Highest rate, millions: ours; the peer's |
|---|---|---|
| 0.1.0, trials of 5 s | 6.8, 5.0, 4.2; 3.8, 2.1, 2.1 | 7.4, 5.9, 3.8; 3.1, 3.9, under 3.9 |
| `65d591e`, a second machine, trials of 3 s | 27, 21, 8.2; twice without a finite figure, once 5,763 | 3.5, 4.8, 4.8; 2.2, 2.2, 2.5 |

Both systems were slower on the second machine. The peer kept up with 2 million a second there for 3 s but not for a full-length
run, and the cause was not found. The documented ratio uses its short trials, which favours the peer.

## The same job

The comparisons above sent the peer one message for each order, so their ratios are withdrawn. The peer now batches, deletes old
segments, has a session for each gateway and delivers through relays. Single runs of 8 to 10 s on 32 vCPUs:

| Design | Orders a second | p50 / p99, ms |
|---|---|---|
| One batched session, to the acknowledgement | 2M; 8M | 1.3 / 32; 35 / 109 |
| A stream for each of 600 sessions, at 15,000 to 100,000 messages a second | 2M | Fell behind, five times |
| The same, at 15,000 messages and with slower NAKs | 0.5M | 29 / 830 |
| A stream for each of 60 sessions | 2M | 4.9 / 46 |
| A stream for each of 8 sessions | 2M with a 60 KiB MTU; 0.5M | 3.0 / 1,399; 1.5 / 11 |

The first guess was a storm of NAKs, of which the leader sent 1.5 million. Slowing them did not help. The driver's receiver reads one
datagram from a socket and then visits every stream, so its rate falls with the number of streams. The sessions of a thread now
share one stream in each direction.

## Tuning the same job

Single runs of 7 to 25 s on four machines with 32 vCPUs. Their host's contention differed, and set much of the tail: the single
session's p99 was 12 to 22 ms while the vCPUs waited for a tenth of the time.

| One session | Orders a second | p50 / p99, ms |
|---|---|---|
| MTU 8 KiB | 8M | Fell behind, twice |
| **MTU 32 KiB**, spinning; yielding | 2M | 1.2 / 2.3; 1.1 / 2.9 |
| The same, without retention | 8M | 2.5, until the disk slowed after 13 GB |
| 1 GiB retained in segments of 128 MiB | 8M | 2.3 / 40 |
| **1 GiB in segments of 16 MiB** | 8M | 2.1 / 8.2 |

Each deletion stalls the syncs. A log under 4 GiB is therefore kept whole, as the service's is.

| 600 sessions and 32 participants, at 2M/s | p50 / p99, ms |
|---|---|
| 400,000 messages a second; 200,000 | 65 / 167; 3.8 / 38 |
| 400,000, with a thread's messages sent together every 50 µs | 6.0 / 111 |
| 800,000, a feed MTU of 60 KiB, and the feed batched for 100; 250; 500 µs | 1.9 / 42; 3.8 / 102; 2.4 / 84 |
| Feed terms of 4 MiB instead of 16 | 1.8 / 98, after a start that took 3 s |
| **1.3 million, 250 µs, and the measurement 12 s after the logons** | 2.3 / 8.6; 1.7 / 5.0 |
| The same with yielding threads; with 100 µs | 2.0 / 6.9; 1.9 / 6.4 |
| The bold row at 4M/s; yielding at 6M/s | 3.1 / 9.1; fell behind |

**Wrong guess.** The stalls of 100 ms looked like lost datagrams, but the kernel dropped none. They all came 8 to 14 s after the
logons. Each session first opens streams to all three members, and the drivers then unmapped the unused ones.

## The peer fell a second behind

`compare` printed a `p99_ratio` of 0.02, because the peer's p99 was about a second in half of its runs. Six runs of `peak.toml` on an
otherwise idle machine recorded each second's largest latency, and Aeron's counters of each thread's longest duty cycle.

- It is no single stall. No duty cycle exceeded 69 ms, and the longest were always the recorders' writes.
- The peer kept up until second 11 or 12 in five runs and until second 22 in one. It then fell 0.8 to 1.9 s behind.
- **Wrong guess:** the scenario's surge at second 12. Orders of second 11 were late too.

By then the three members had written about 8 GB. The harness kept the logs whole, because it expected 3.2 GB each. That omitted the
64 bytes of headers on each message, with which a log reaches 5.6 GB. This virtual disk slows once that much has been written to new
blocks. The host's write-back limit is the likely reason, which cannot be seen from inside.

| | p99, ms | vCPU wait, s |
|---|---|---|
| Whole log | 829, 1,382, 989, 1,202, 1,235, 511 | 46, 62 and 2 for each two runs |
| **Headers counted, so 1 GiB is retained** | 8.7, 7.7, 7.9 | 19, 4, 1 |

The rows are from two machines, and did not alternate. **Deletion costs the peer:** its whole-log runs that did not fall behind had
5.2 to 6.5 ms, so a ratio against 7.9 flatters the service by up to a half. Two shorter trials with whole logs would avoid both effects,
and have not been tried.

Whatever the cause, a run in which the peer's p99 reaches 20 ms now gives no ratio. That is the limit of the search for the highest
rate. A rule on p99 over p50 was rejected, since two of the six runs had a p50 of 0.3 s.
