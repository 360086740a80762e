# The cost of one delivery, and the tail of a large audience

## Problem

With 1,000 participants, `fanout.toml` had a spread of 5 to 13 ms at the median and 200 to 600 ms at the
99th percentile. More relay workers did not help, and the cause was unknown.

## Method

Temporary probes wrote each thread's first and last time of every step of every batch to shared memory:
proposal, commit, the ciphertext's arrival and round, the key's arrival and window, and the participants'
reads and deliveries. `/proc/PID/task/*/schedstat` gave each thread's run-queue wait, and `perf` its
profile. The runs are `fanout.toml` without faults, for 9 to 11 s, on 32 virtual cores whose host withheld
0.1 to 2.6 of them. They are single runs, so only large differences count.

## The floor

A throwaway C program with 7 pairs of polling threads and 143 loopback sockets per pair sent one round of
data and then one of 107-byte keys. Median µs per socket, and the keys' spread per pair:

| Data | Variant | Data write | Data read | Key write | Key read | Spread p50 / p99 |
|---|---|---|---|---|---|---|
| 2.7 KB | Key on its own TCP connection | 10.9 | 8.7 | 10.3 | 7.9 | 1491 / 2074 |
| 35 KB | The same | 16.8 | 12.7 | 11.1 | 8.2 | 1596 / 2142 |
| 16 KB | The same | 12.5 | 10.2 | 10.3 | 7.7 | 1488 / 2167 |
| 16 KB | With Reno instead of BBR | 12.4 | 10.5 | 10.3 | 8.0 | 1488 / 2016 |
| 16 KB | Data by `sendfile` from shared memory | 14.0 | 8.8 | 10.6 | 8.1 | 1527 / 2083 |
| 14 KB | Own connection, `TCP_QUICKACK` off | 12.6 | 3.5 | 9.5 | 5.3 | 1387 / 2181 |
| 14 KB | Key on the data connection | 12.1 | 9.5 | 9.5 | 7.3 | 1380 / 1792 |
| 14 KB | **The same, `TCP_QUICKACK` off** | 16.0 | 4.2 | 9.2 | 1.8 | 1314 / 1716 |
| 14 KB | Key over UDP | 12.7 | 10.5 | 8.1 | 1.4 | 1160 / 1593 |

- Three quarters of a small TCP read is the acknowledgement that it sends. Linux defers it for every
  second message at most, so only a key that alternates with its ciphertext on one socket always avoids it.
- On loopback a write includes the receiver's TCP input. No variant reaches 8 µs with this many sockets.
- `sendfile` was expected to win by sharing pages among the readers. It did not, and at 90 KB it took 37 µs
  against 23.
- UDP is 12% narrower than the chosen variant, which does not pay for a second channel.
- A write costs as much for its first byte as for about 64 KiB more. The schedule uses that ratio.

## What the tail was

1. **The participants' threads were saturated,** at about 50 µs per delivery. Each client copied its
   ciphertext to its own buffer and decrypted it from cold memory, 5 MB per thread and batch.
2. **Overdue keys starved their own ciphertexts.** A key that was `spread_target` overdue was sent without
   waiting for its ciphertext's round. After one stall every key was overdue, each window took the time of
   the next round, and the participants held useless keys for up to 200 ms.
3. **Logons timed out at the start.** Participants went to their backup relays, and returned 10 to 20 s
   later, in the middle of the measurement. TLS handshakes took 0.7 cores throughout.
4. **Polling threads waited 4 to 5% of the time for a core,** with four cores idle; see
   [CPU pinning](cpu-pinning.md).

Wrong guesses: huge pages under Shenandoah left the spread at 11.6 ms against 13.4. Stalls of almost
exactly 200 ms looked like TCP's retransmission or persist timer, but no socket had unsent data, and a
script that imitated the traffic never stalled. The trace had hidden cause 2, because it recorded only the
last ciphertext of a round.

## Changes

| Version, each including those above | Thread pairs | Spread p50 / p99, ms | Latency p50 / p99, ms | Late |
|---|---|---|---|---|
| Before | 7 | 13.4 / 639 | 42 / 666 | 84% |
| Equal ciphertexts share a buffer; threads pinned by hand for half the run | 8 | 5.7 / 30 | 34 / 72 | 53% |
| Sealed keys, and a shorter interval; pinned likewise | 8 | 5.7 / 340 | 23 / 358 | 33% |
| The first logon waits 5 s | 8 | 3.2 / 156 | 22 / 179 | 27% |
| A key waits for a queued ciphertext | 8 | 4.5 / 41 | 19 / 67 | 46% |
| The same | 10 | 3.8 / 52 | 21 / 76 | 26% |
| The same | 10 relay, 7 participant | 17 / 31 | 30 / 46 | 86% |

- **Shared buffers.** Embedded clients of one thread compare their copy with one that is already stored,
  byte for byte, and keep a reference if it is equal. Each still reads its own socket, and decrypts and
  authenticates every batch. A participant with its own core has its ciphertext in the cache anyway, so
  this helps only where many share a thread, as in the benchmark. It made the figures
  [too good](deferred-check.md), and was removed.
- **Sealed keys** took a worker's key from 17 to 12 or 13 µs, and a participant thread's last delivery from
  3.5 to 2.3 ms after the release time. The relay falls back to the TLS connection when much later data is
  ahead. The client chooses the secret, and the JDK throws if two consecutive encryptions share key and
  nonce. Two sessions with one secret could thus have stopped a worker; hence the salt.
- **Rounds between windows.** A round now starts only if it ends before the next key is due. The leader
  adds the round's cost, scaled by the batch's length, to the measured arrival of the ciphertext. Before,
  it used the tail of the whole delay, and released 4.5 to 7.7 ms after the commit instead of 2.
- **The interval** at 1.35 times the relay's cost left participant threads about 90% busy, so they took
  tens of milliseconds to recover from a stall. The last row shows them beyond 100%. At three times,
  the peak's interval fed back through the cost per byte and reached 4 ms, so that cost now counts once.
  With pinned threads, 1.6 times gave a latency of 11.3 / 16.2 ms and 8% late, against 13.3 / 19.7 and 19%
  at twice; it is 1.6. Under a cap of 10 ms, 4,000 participants had a latency of 82 / 1,340 ms, and under
  25 ms, 41 / 99.
- **A slow relay** is one that takes twice the common window. When all were beyond `spread_target`, every
  participant used to move, which helped no one.
- **Backups** were rotated before they were sorted by zone, so some workers were the first backup of
  several times their share of a dead relay's firms. They are now rotated after sorting.

## Deferred acknowledgements on a fast feed

With `TCP_QUICKACK` off after every ciphertext, four of four pinned runs at the peak rate had participants
40 ms or more behind for long periods, two of them on a quiet host. Acknowledging a partly received message
at once did not cure it, and `ss` showed no fall in BBR's pacing rate. The mechanism was not found. The
client now defers acknowledgements only below 16 MB/s. One run without them on a busy host had a spread p99
of 16 ms, and one run of the final version on a quiet host 0.83 ms.

The other two of those runs were on a host that withheld cores for 100 and 240 s in all. There one worker's
participants fell seconds behind and stayed in replay, as they also do in `large-payloads.toml`; see
[readers that fall behind](slow-readers.md). That is not fixed.

## Threads for 1,000 participants

At most 25 of 32 threads are pinned, and the replicas take five. The whole `fanout.toml`, one run a row:

| Gateway, ingress, relay, participant threads | Spread p50 / p99, ms | Latency p50 / p99, ms | Late | Refused |
|---|---|---|---|---|
| 2, 2, 8, 8 | 2.4 / 16 | 18 / 281 | 14% | 0.62% |
| The same; the thread of faulty participants is not pinned | 2.0 / 13 | 13 / 43 | 6% | 0.53% |
| **3, 2, 8, 7**, likewise | 3.0 / 22 | 15 / 48 | 14% | 0.002% |

Two gateway threads saturate at times and then have orders refused, which is worse than a wider spread.
Ten pairs left order entry without cores, with an outage of 1.7 s. Without faults, 8 pairs gave a spread
of 2.3 to 2.9 ms at the median and 3.9 to 6.1 at p99. A key then costs a relay 11 to 12 µs, against 9.2 in
C, and a participant thread 13 to 18 µs. The target of 1.5 ms needs about twelve pairs.

With participants that are slow, disconnected and partitioned, three runs had a p99 of 26, 43 and 431 ms,
two of them while `ss` ran beside. Relay workers stalled for up to 76 ms in two; the cause was not found.
Under `trusted_hold` the spread was 0.78 / 5.5 ms, as one thread calls 125 listeners in turn.
