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
| `recvmmsg` | Not built. The transport runs on Java 17, and a native socket cannot wake the NIO selector |

## Why they are off by default

Orders acknowledged between 50 real hosts. The versions also differ in other changes, so the cause is not isolated.

| Frames | At 500,000 a second | At 2 million |
|---|---|---|
| **TLS** | 99.9999% | 99.9995% |
| Datagrams, up to 60,000 a second for each worker | 99.95 to 99.9999% | One path collapsed |
| Datagrams, up to 100,000 | 98.96 to 99.93% | 95.4 to 99.3% |

No run showed a gain. The repeated resends described below were fixed after these runs, so the comparison should be repeated.

## What went wrong

- A frame whose orders straddled two chunks of the client's buffer became two datagrams. The simulation reordered them, which
  sent every gateway back to the stream five times a second. A frame now starts a new chunk unless a whole datagram fits.
- Between real hosts one path degraded and did not recover. The cause is not known. Only loss lengthened the backoff, so a path
  that merely delays datagrams was retried at once, each time with a resend. Every request for the stream now lengthens it. A path test could also
  overtake a congested stream, so that the next datagram left a gap and the whole queue was sent again. Such a test now fails,
  and orders that were written to the stream are never resent. A simulated stream with room for about 10,500 orders carried
  8,452 before, and 10,451 now.
- A worker's own stall overflows its socket, where TCP lost nothing. No gateway counts as late for 10 ms after such a stall.
