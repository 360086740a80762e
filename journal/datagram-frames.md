# Frames as datagrams

## Problem

The window is about one frame interval, and the interval is set by what a frame costs. Over TLS that was 12 to 15 µs at the
worker, most of it in the kernel's TCP code.

## Choice

Only short periodic frames are datagrams. Everything else stays on the session's TLS connection, which also repairs every
loss. That leaves one recovery path, for a lost datagram, a blocked port and a network without UDP alike.

| Option | Verdict |
|---|---|
| The JDK's DTLS | Not built. It needs a second handshake for each session, and an `SSLEngine` call for each frame |
| Replies as datagrams too | Not built. Outcomes would need their own retransmission, and there is one reply for five or more frames |
| Retransmission as datagrams | Not built. It would need congestion control, which the stream has |
| Long frames split over datagrams | Not built. They belong to a few busy gateways, whose cost is in the bytes |
| A replay window that accepts reordering | Not built. Frames are an interval apart, and an overtaken one is repaired like a lost one |
| `recvmmsg` | Built, on the descriptor of the NIO channel, which still wakes the selector. Not measured apart from datagrams |
| `sendmmsg` | Not built. Replies use the stream, and each gateway has its own socket |
| Kernel receive timestamps | Not built. They are on the real-time clock, which can step, and they would widen the difference between probes as datagrams and on TLS |

## Why they were worse between real hosts

Orders acknowledged between 50 real hosts. The versions also differ in other changes, so the cause is not isolated.

| Frames | At 500,000 a second | At 2 million |
|---|---|---|
| **TLS** | 99.9999% | 99.9995% |
| Datagrams, up to 60,000 a second for each worker | 99.95 to 99.9999% | One path collapsed |
| Datagrams, up to 100,000 | 98.96 to 99.93% | 95.4 to 99.3% |

Those hosts' tunnels queue packets when their rate is high. In virtual time, four paths showed defects of the fallback, and the
first matches the path that collapsed. The runs between real hosts have not been repeated.

| Path of the datagrams | One test datagram, and a backoff at each request | 128 samples, and a comparison with the stream's delay |
|---|---|---|
| A queue that forwards 90% of their rate, for 3 s | No fallback; 5,885 of about 6,000 orders refused | None refused |
| 8 ms slower than the stream | 8 fallbacks, each a stall of the market | 1 |
| A rate limit of half their rate | 6 fallbacks | 1 |
| Good, but the gateways stall for 4 ms in every 34 | 10% of the frames were datagrams afterwards | All |

## At the peak rate

`peak.toml` for 13 s on 32 vCPUs, one run each. Rows with one letter ran on one machine. "Wait" is the time that the vCPUs waited
for their host, in seconds. Machines A to D had five workers, and E had four.

| | Frames | Wait | Frames a second | Window p50 / p99, ms | Requests for the stream | Refused of 26 million | Gain |
|---|---|---|---|---|---|---|---|
| A | TLS | 4 | 243,000 | 3.4 / 6.0 | | 0 | 0.85 |
| A | TLS, with a limit of 130,000 for each worker | 10 | 222,000 | 3.9 / 6.4 | | 0 | 0.84 |
| A | Datagrams, overdue after half a slack | 1 | 248,000 | 3.0 / 14 | | 0 | 0.91 |
| A | The same, limit 130,000 | 1 | 208,000 | 3.9 / 27 | | 12,395 | 0.89 |
| B | The same | 4 | 308,000 | 2.9 / 9.9 | 30,375 | 1,252 | 0.89 |
| B | Overdue after three slacks | 8 | 537,000 | 2.3 / 3.9 | 3,709 | 4,188 | 0.76 |
| C | TLS | 66 | 189,000 | 5.9 / 108 | | 648 | 0.80 |
| C | Three slacks; a datagram counts as 0.7 of 60,000 | 89 | 137,000 | 26 / 382 | 10,816 | 3,188 | 0.78 |
| D | TLS | 15 | 264,000 | 3.5 / 6.7 | | 0 | 0.87 |
| D | As on C | 0 | 429,000 | 2.2 / 3.5 | 1,010 | 118 | 0.80 |
| E | TLS | 119 | 157,000 | 5.8 / 25 | | 615 | 0.65 |
| E | **And follow-up frames as datagrams** | 52 | 225,000 | 3.8 / 11 | 6,527 | 478 | 0.83 |
| E | The same with a slot of 250 µs | 4 | 333,000 | 2.6 / 4.8 | 3,374 | 0 | 0.90 |
| E | The bold row with a limit of 75,000 | 0 | 407,000 | 2.5 / 4.1 | 3,000 | 139 | 0.92 |

The waits favoured datagrams on D and E. Still, no run over TLS had a window under 3.4 ms, and every run with three slacks and a
wait under 12 s had at most 2.6 ms. Datagrams are now the default.

- **A short timeout prolonged every stall.** A load thread that paused for 1 ms got a request for each of its 100 gateways, and
  their resends made the next frames overdue. The workers were meanwhile almost half idle.
- **Two channels biased the clocks.** Below an interval of 2 ms, some of the 20 racing gateways fit datagrams and the others did
  not, and the gain fell. It recovered once the busiest sent their follow-up frames as datagrams too. A client that uses only TLS
  presumably keeps that bias, against itself; its size was not measured.
- **Above about 430,000 frames a second the six load threads saturate,** and send 0.3 ms late. A shorter interval then gains
  nothing, which is why a datagram counts as 0.7.

## What went wrong

- A frame whose orders straddled two chunks of the client's buffer became two datagrams. The simulation reordered them, which
  sent every gateway back to the stream five times a second. A frame now starts a new chunk unless a whole datagram fits.
- Between real hosts one path degraded and did not recover. The likely cause is above. Only loss lengthened the backoff, so a path
  that merely delays datagrams was retried at once, each time with a resend. A path test could also
  overtake a congested stream, so that the next datagram left a gap and the whole queue was sent again. Such a test now fails,
  and orders that were written to the stream are never resent. A simulated stream with room for about 10,500 orders carried
  8,452 before, and 10,451 now.
- A worker's own stall overflows its socket, where TCP lost nothing. No gateway counts as late for 10 ms after such a stall.
