# Readers that fall behind

## Problem

The first design gave each subscriber a 1 MiB queue, skipped it when that was full, and let it replay
the gap over TLS. All simulation tests passed. On real sockets at the peak's rate, runs showed a spread
of 100 to 900 ms for seconds on end. We first blamed the JIT and the noisy host. Counting replayed
batches showed the cause: 70,000 of about 128,000 deliveries came by replay.

1 MiB and the socket buffers hold only tens of milliseconds of an 88 MB/s feed. One stall, such as a
cold JVM's, pushed all of a thread's readers onto replay together. Replay costs a TLS encryption per
reader, and the relay's one replay thread moved about as much as they needed to stay level. The state
sustained itself.

## What we tried

`bilbrook bench-release` with 16 participants on 2 workers at the peak's rate, for 4 s, on 8 cores.
Each cell lists the variants `default`, `two_levels` and `stalling_single_parent`, twice.

| Version | Replayed batches | Spread p99, ms |
|---|---|---|
| Own queue; live data paused during a long replay | 70240, 67574, 75193, 8982, 67226, 35634 | 411, 195, 109, 2.8, 311, 111 |
| **One ring with a position per reader** | 11, 105, 64, 31, 0, 21 | 0.8, 7.2, 3.4, 3.6, 2.2, 3.3 |

- Pausing the live stream during a long replay was the first guess. It stops wasted reads, and stays,
  but the first row already includes it.
- The ring holds the latest ciphertexts once per worker. A reader that is up to 1 s behind continues from
  it over plain TCP, in turns of 128 KiB between the rounds. When nobody is behind, the ring restarts at
  its beginning, so it stays in the processor's cache.
- With a ring of 32 MiB, one cold start still replayed 30,873 batches before it recovered. The default is
  now 128 MiB per node.
- Each worker has its own replay thread, so replay capacity grows with the edge. That change was not
  measured by itself.
- The client once timed a missing ciphertext from the key's arrival, so a client that was merely behind
  would add a replay to its load. It now counts from when the key is next.

One participant that was disconnected for 3 s in `peak.toml`, at about 1.9 million orders a second, was
live again 1.6 s after it returned, while the overloaded machine carried 1.1 to 1.7 million. That is
about 3 times the live rate, read from a replica's disk. Many participants that replay seconds of the
peak's feed through one worker at once still share one thread, and catch up slowly or not at all.
