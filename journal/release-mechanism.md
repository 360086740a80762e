# What leaves at the release time

## Problem

Every participant must get a batch at nearly the same instant, and a modified client must not read it
early. Whatever a relay thread sends at the release time, it sends to one socket after another, so
that cost times the participants per thread is the spread.

## Method

`bilbrook bench-release` (last in commit 671b2d19), on an 8-core virtual machine whose host was shared. Variants alternate, and
each cell lists three runs in order. `--last-hop` measures only the sends at the release time, from
polling senders. `--tree` runs the real distributor, relays and clients below commits that take 1.2 ms.
Each sending thread has one receiving thread that drives all its clients. The cost of one loopback
write on that machine moved between 6 and 16 µs from minute to minute, so compare within a position.

- Small: 16 participants on 2 threads, 44,000 bytes every 500 µs, as one worker pair sees at peak.
- Large: 200 participants on 2 threads, 12,000 bytes (`--last-hop`) or 16,000 (`--tree`), at least 3 ms apart.

## Timed key, plaintext at the deadline, trusted hold

| Last hop, spread in µs | Small p50 | Small p99 | Large p50 | Large p99 |
|---|---|---|---|---|
| **Key over TLS** | 82, 81, 45 | 156, 213, 70 | 1272, 1652, 936 | 1886, 2665, 1438 |
| Whole batch over TLS | 199, 214, 147 | 324, 289, 231 | 2327, 2403, 1678 | 3143, 2795, 2019 |

| Whole tree, spread in µs | Small p50 | Small p99 | Large p50 | Large p99 |
|---|---|---|---|---|
| **Timed key** | 162, 159, 168 | 143487 (cold JVM), 3889, 4923 | 1956, 1999, 2555 | 4415, 4711, 4207 |
| Trusted hold | 25, 30, 19 | 1116, 1002, 737 | 398, 361, 221 | 2183, 2817, 568 |
| Timed key, an earlier and quieter series | 144, 103, 97 | 150271 (cold JVM), 183, 163 | | |
| Trusted hold, the same series | 59, 45, 13 | 132, 102, 62 | | |

- Plaintext at the deadline has 1.5 to 3 times the spread of a key, and it grows with the batch. It
  also encrypts once per participant instead of once per batch. It stays as `--last-hop tcp_plaintext`.
- The trusted hold has a fifth of the spread or less, but a modified client reads early by the whole
  hold. It is the switch `trusted_hold`. In the large runs its remaining spread is one thread calling
  100 listeners at 2 to 4 µs each; with a host per participant that part would vanish.
- The whole tree's spread is 1.2 to 2 times the bare last hop's. The send window accounts for 1.5 to
  1.7 ms of the large runs; the rest is the receiving thread, which also decrypts 100 cold buffers.
- The first hold estimated market time as the middle of the causal bracket. Its upper edge is
  refreshed ten times a second and widens in between, so clients disagreed. The lower edge plus the
  relay's measured path delay gave a large p50 of 200, 237 and 571 µs against 295, 517 and 632. That
  version also put a held delivery before the client's timers.

## Distribution during the commit, or after it

| Commit to last delivery, p50 in µs | Small | Small, quieter series | Large |
|---|---|---|---|
| **During** | 345, 453, 472 | 400 (cold JVM), 234, 175 | 4815, 4027, 5295 |
| After | 636, 816, 825 | 480, 499, 329 | 8051, 5059, 5299 |

Sending during the commit saves 150 to 360 µs at the peak's size. The large runs are too noisy to
show more than the direction; the saving there is at most the commit time. Sending after the commit
had slightly the smaller median spread (137 to 140 µs against 159 to 168), presumably because no
ciphertext is being read while keys arrive. The latency is worth more.

## Keys over TCP or UDP

The datagrams are sealed with AES-GCM per receiver. A receiver that lacks a key 2 ms after the release
time requests it over TLS.

| Last hop, spread in µs | Small p50 | Small p99 | Large p50 | Large p99 |
|---|---|---|---|---|
| **TLS** | 82, 81, 45 | 156, 213, 70 | 1272, 1652, 936 | 1886, 2665, 1438 |
| UDP | 48, 55, 40 | 86, 86, 61 | 7919 (cold JVM), 832, 694 | 11207, 1180, 889 |
| UDP, 0.1% dropped | 56, 49, 34 | 2183, 2117, 2107 | 1050, 906, 614 | 2215, 2235, 2199 |

UDP is 10 to 50% narrower. We kept TLS. UDP needs a second authenticated channel, an inbound port at
every firm, and the TLS path anyway, and a quarter more relay threads buys about as much. Loss was not
injected into TCP, whose retransmission would be no faster than this fallback, so the last row shows
what loss does to a spread, not an advantage of TCP. If loopback-like write costs ever bound a real
deployment, this is the first thing to revisit.
