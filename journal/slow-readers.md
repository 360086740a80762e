# Readers that fall behind

[The spool](spool.md) has since replaced the ring and the separate replay path that this entry describes.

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

`bilbrook bench-release` (last in commit 671b2d19) with 16 participants on 2 workers at the peak's rate, for 4 s, on 8 cores.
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
about 3 times the live rate, read from a replica's disk.

## A short gap that never closed

After a partition of the leader at the peak rate, 11 of 16 participants stayed 0.5 to 1.8 s behind for the
remaining 28 s of a run. They needed only a few batches, but a relay's fetch from the unreachable replica
takes 500 ms to time out. The client buffered at most 16 MiB and stopped the live stream beyond half of
that, which is 90 ms at this rate. From then on it had to replay the whole feed, and one replay thread
moves about five times the live rate for all its readers together.

| Option | Verdict |
|---|---|
| Serve the reader nearest the live end first | On paper the others' lag grows by a factor for each reader served. Rejected |
| Replay as ciphertext over plain TCP | Would raise the capacity, but needs a second replay protocol. Not built |
| **Keep the live stream: buffer up to 256 MiB or an eighth of the heap** | The gap is then finite, so any replay rate closes it |

One run with 32 participants on 4 workers and the same fault: all were live at every one-second sample,
and the latency's maximum outside the fault window was 24 ms. In that run one participant was disconnected
for 3 s and live 0.93 s after its return, 4.2 times the live rate. Many participants of one worker that
are all more than 1.5 s behind at the peak rate still share its replay thread, and may not catch up; see
[the order of replay](replay-order.md).

## Resuming at an old batch

The acceptance check saw a participant resume at batch 40 instead of 1,514 while a wiped replica caught
up. The search by sequence number ended at that replica's last entry, the log grew, and the next batch was
returned because only its first sequence number was checked. Both ends are checked now, and the client
ends the feed if its first batch lacks the start sequence number.

## Open: long runs fall into replay

Ten minutes of `peak.toml` at `65d591e` had 18% late deliveries and a p99 of 10 s. At `157a69e` the same run had a p99 of 12 ms.
Each was run once. Two runs of ten minutes at 3 million orders a second ended with status 2. In the one whose output was kept, 28
participants were no longer live, and those listed had fallen behind the retained log from 96 s on. Neither run printed a summary.

`large-payloads.toml` had a p99 of 2.7 s and then 13 ms at `65d591e`, and 7.6 ms with 0.1.0 directly afterwards. Since 0.1.0 a
participant thread also hashes each ciphertext and retains 16 MiB of them, and replay prefers the nearest readers. The guess,
which is not tested, is that the readers in replay saturate their shared thread, so that each one that becomes live falls behind again.
