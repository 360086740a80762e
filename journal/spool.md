# The spool, and catching up as the live stream

## Problem

A reader more than a second behind was replayed from the replicas' logs, over TLS, through a cache, a lookup queue and a
preference controller. In `surge.toml`, participants that were away for 3 s needed 22 s. This replaces the designs in
slow-readers.md and replay-order.md.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| File or memory | Memory, in chunks of 8 MiB, for a minute | Not measured. A mapped file would write 88 MB/s for each relay, and a page fault or write throttling would stop a live thread |
| When a relay verifies digests | In the background | Clients verify anyway, and SHA-256 of a peak batch takes about 100 µs. A wrong one becomes a gap |
| How a client starts | The relay pushes one ordered stream | The client lost its replay connection, its live buffer and its key merger |
| The results feed | A second ciphertext from the leader | No relay decrypts, and the firm never has the full batch's key. The tie seed is omitted, or the CRC in the running hash would reveal 32 bits of a lone order |
| A slow relay | The leader compares the edges' lag | A full downlink shows in no timer of the relay, so the smallest backlog among its firms counts as lag too |

## A short batch in one write with its key

`bilbrook bench-release` (last in commit 671b2d19), 125 participants on one worker, batches of 200 bytes, on a busy shared machine. Two runs each, p50 in µs.

| | Spread | Commit to last delivery |
|---|---|---|
| 0.1.0 | 1,952; 2,037 | 3,163; 3,361 |
| Always sent ahead | 1,952; 2,065 | 3,613; 3,855 |
| **With the key** | 2,169; 2,227 | 2,583; 2,881 |
| The same, and TCP's acknowledgement deferred past the window | 2,257; 2,195 | 2,759; 2,821 |

One write saves 1 ms of latency and costs 10% of spread. Deferring the acknowledgement gained nothing and was removed.

## A polling or a blocking tree thread

`fanout.toml` without faults, one run each: latency p50 14.5 ms polling and 15.8 blocking, spread p50 5.3 and 5.9 ms.
Blocking saves 0.85 cores for each relay. It polls.

## Two feedback loops

- The batch interval was sized for live participants only. As they fell behind it shrank, here from a key cost of 2.1 to
  0.6 ms, and the extra batches kept them behind. Every session counts now.
- Embedded clients share a digest only while they are within the cache's 16 MiB of each other. With 16 clients catching
  up, SHA-256 took 3,900 profile samples of their two threads. With a cache of 128 MiB it took 2,300, and the relay's
  socket writes became the limit; the time to catch up did not improve (17.2 and 18.1 s). It was reverted.

## Catching up at the peak rate

32 cores, 32 participants on four threads, two relays with two workers each. One run each. The virtual CPUs waited for their
host for 38 to 286 s in each run.

| Cache | Scenario | Result |
|---|---|---|
| 16 MiB | `surge.toml` | The other 24 stayed live, with a p99 of 178 ms. The 8 that were away for 3 s needed 21.6 s, until the surge ended |
| 16 MiB | Peak; 8 and then all 32 away for 10 s | Not finished after 150 s |
| 128 MiB | `surge.toml` | 21.8 s, and the others were briefly not live |
| 128 MiB | Peak; 8 away for 10 s | They advanced at about 0.6 of the feed. Everyone was 1 to 2 s behind before the fault |
| 128 MiB | Peak; all away for 10 s | They advanced at a quarter of the feed |

The participants' receive queues were full, so the clients were the limit. The guesses were the digests, and then the larger
cache; both were wrong. The benchmark put every participant that a fault names on one thread, which cannot read eight peak
feeds. With those participants divided among four threads, the 8 of `surge.toml` were live after **2.9 s** (one run). The
other 24 stayed live, but their spread p99 was still 109 ms, with 16% marked late. The two peak scenarios were not repeated.
