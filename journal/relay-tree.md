# The shape of the relay tree

[Stripes](stripes.md) have since replaced hedging, and relays now fill their own gaps ([spool](spool.md)).

## Problem

One thread cannot send to 1,000 participants within 2 ms, and the leader's network cannot feed an
unlimited number of threads. A level more adds a hop and a node whose stall delays everyone below it.
The method and the machine are those of `release-mechanism.md`; each cell lists three runs.

## Width

96 participants, 16,000 bytes at least 3 ms apart, each worker with its own receiving thread.

| Participants per worker | Spread p50, µs | Send window, µs |
|---|---|---|
| 96 | 1505, 1997, 1943 | 1108, 1225, 1347 |
| 48 | 1018, 919, 939 | 814, 750, 927 |
| 32 | 679, 662, 679 | 579, 546, 534 |

The spread is linear in the participants per worker: 16 to 21 µs each here, on a day when a bare TLS
write cost 9 to 16 µs. On a 32-core machine, 32 participants on 4 workers at the peak's rate had a
spread of 121 µs at p50 and 232 at p99, against 69 and 118 for the bare writes. Only width reduces
the spread, so the edge is as wide as the cores allow.

## Depth and hedging

One edge worker with 8 participants, 44,000 bytes every 500 µs. "Stalling" parents each sleep for
1 ms about 20 times a second, independently.

| Commit to last delivery, µs | p50 | p99 | Tail of the ciphertext's delay |
|---|---|---|---|
| **Leader to edge** | 378, 424, 280 | 1086, 2501, 446 | 518, 643, 266 |
| Two parents, hedged | 373, 211, 263 | 16719, 374, 456 | 418, 322, 439 |
| Two parents, ciphertext from one | 307, 316, 229 | 642, 639, 399 | 861, 523, 380 |
| Stalling, **hedged** | 476, 391, 310 | 813, 1072, 714 | 578, 520, 522 |
| Stalling, ciphertext from one | 517, 481, 374 | 1284, 3131, 788 | 1314, 1290, 1001 |

- A second level costs less than the noise between runs: a key's hop is one small write, and the
  ciphertext's hop is hidden by the commit. We expected 50 µs or more. A flat tree stays the default
  on one machine, where each parent takes a core.
- Keys always come from both parents, so a single parent's stall shows only in the ciphertext. Hedging
  halves that tail. It also decides what a parent's death costs: in `FeedFaultTest` no batch is late
  with hedging, and without it the gap is replayed as late. It doubles the traffic between levels, so
  `hedge_parents` was a switch, on by default. It is now ignored.
- A first attempt with 2 edge workers and 2 parents put 8 polling threads on 8 cores. Its figures
  measured the scheduler, and exposed the defect in `slow-readers.md`.

## Other choices

- **The release thread.** Encrypting and writing to each root worker would cost the sequencer's thread
  about 12 µs per worker per batch. It copies the batch once and hands it to another thread.
- **Relays fill no gaps.** A worker forwards what it gets. The client notices a gap and replays it, so
  a failover, a relay restart and a slow reader share one code path. The replay connection stays open,
  or every leader failover would start 1,000 TLS handshakes.
- **Returning after a restart.** At first a participant stayed on its backup relay, so a rolling restart
  left the last relay empty and the others' windows longer for good. The client now opens a standby
  session to its preferred relay and switches at the first key.
- **Leaving a slow relay.** Clients first left after 2 s of late keys. In `fanout.toml` on a busy machine a
  cold worker lagged that long, its 100 participants crowded the other relays, and some were on the
  relay that the scenario later kills. The timeout is now 5 s.
