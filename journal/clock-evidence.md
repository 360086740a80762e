# What a clock probe measures

## Problem

Probes were timed in user space, on a clock that a time daemon slews. So a busy thread looked like path delay, and a
client with a slow receive path looked like a clock that is ahead.

All figures are from three CPUs of a busy virtual machine, on loopback, with the detector-based estimator.

## Raw monotonic time

A probe carries `CLOCK_MONOTONIC_RAW`, and its held time is on that clock. Its gain was not measured by itself.

| Reading the clock | Time, without allocation |
|---|---|
| `System.nanoTime` | 31 ns |
| Foreign function API, Java 25 | 31 ns |
| JNA's direct mapping, Java 17 | 130 to 155 ns |

Nodes read that clock for every timestamp, so JNA serves only Java 17 to 21.

## Kernel receive timestamps

`SO_TIMESTAMPNS` gives real time. `TimestampConverter` adds the largest offset that it has sampled since before the arrival, so a
step or a slew only makes the result later. Two opposite steps between two samples escape it. A stream's timestamp is that of the
last segment read, so Java applies it only to the last TLS record. Python applies it to the whole read, which is still causal,
because that segment was sent last. Admission and timeouts keep the time of the read.

`peak.toml` with 60 gateways, 10,000 orders and 500 races a second and 2 participants, for 12 s. Seeds 11, 12 and 13, run alternately:

| Timestamps | Gain | Bound ratio, p99 |
|---|---|---|
| None | 0.74, 0.70, 0.69 | 2.42, 2.44, 3.40 |
| At the ingress | 0.83, 0.80, 0.79 | 1.57, 1.83, 2.06 |
| **At the gateways too** | 0.89, 0.88, 0.90 | 1.56, 1.51, 1.51 |

An earlier run of the last row, with seed 2 and more stalls, gained 0.76. These runs preceded the load generator's use of the
send timer, and kept the datagram copy.

Java needs the socket's descriptor:

| Option | Result |
|---|---|
| The JDK's accessor | Needs `--add-exports`. Nodes use it, but a firm's rank in a race must not depend on a JVM option |
| Agrona's `UnsafeApi` | Built first, and removed: it reads a private field of the JDK without any check |
| **Search `/proc/self/fd` for the socket's type and addresses** | Clients use it, once for each socket. It is linear in the open files, so it does not suit an ingress |

## The send delay

Gateways on one host share a clock, so any difference between the midpoints of their probes is bias. The table has the median midpoint
of the fastest transits in each 50 ms, less that of a Java 25 gateway with datagrams, in µs. Each row is one run of real processes.

| Timestamps | Java, TLS only | Java 17 | Python |
|---|---|---|---|
| None | -17.8 | 4.2 | 30.8 |
| Receive, at the ingress | -8.1 | 1.2 | 59.6 |
| And at the Java gateways, in a run with more stalls | -8.3 | 0.8 | 215.7 |
| **Receive and send, at all gateways** | -3.6 | 1.0 | -1.8 |
| **The same, beside 40 other gateways** | -1.4 | 1.0 | -0.8 |

Timestamps at the ingress alone doubled Python's bias. Our first guess was that Java's send path takes 5 µs and needs no correction.
With cold caches the uplink took 32 to 47 µs. A gateway now reads the kernel's timestamp of each write, and understates the held time by the
shortest recent delay. That lengthens both directions alike, needs no new field, and can only widen the causal bracket.

The corrections that the service applied differed by under 1 µs in every row, so only the midpoints show the bias.

## The ingress's send delay

We guessed that the remaining bias arose because a reply is faster after a TLS read, which has warmed the same code. The commit
"Time the ingress's replies with packet timestamps" counts each echo from its packet's departure. Four alternating pairs of runs, on four CPUs
of an overloaded host, in µs as above. The last three pairs used another estimator, which does not affect the midpoints:

| Echo counts from | Java, TLS only | Java 17 | Python | Gain, seeds 21 and 22 |
|---|---|---|---|---|
| **The clock reading** | -3.6, 0.7, 0.0, -1.1 | 0.0, 0.9, 1.0, -0.2 | -2.4, 1.2, 1.5, 1.0 | 0.86, 0.70 |
| The departure | -1.7, 0.8, 1.0, 1.2 | 0.9, 0.4, 0.9, 1.6 | -0.3, 1.3, 1.6, 2.2 | 0.82, 0.72 |

Each variant exceeds 2 µs in one run of four, and the gain is the same. The departure costs a system call for each reply, so it was reverted.
It may be worth measuring on a quiet host.

The datagram copy of a busy gateway's follow-up frame exists only against the bias of TLS. The runs below were made without it.

## The probe rate

A probe needs a frame, which costs a worker 9 to 15 µs; see frame-interval.md. A constant 1,000 a second from 600 gateways would take over five
cores, and defeat the frame interval's response to overload. So the rate still falls with the load, to 50 a second. At long intervals the
echo falls further, to the worker's fallback of 30 ms.

On the scaled peak, with the one-filter estimator and seeds 31 and 32, 50 probes a second gained 0.86 and 0.78. The 80 to 115 a second that the
controller chose gained 0.83 and 0.74. Threads stalled for most of each second, and one run at 50 flagged a good clock. Higher rates were not measured.

The real worker and 40 Java clients, in virtual time, with `max_frames_per_second` lowered from 60,000 to 1,000. The replies leave out the fallback's.
Python follows the same announced interval, and was not measured.

| Orders a second of each gateway | Frames a second | Replies a second |
|---|---|---|
| 0 | 1,000 to 50 | 143 to 50 |
| 20 | 1,000 to 60 | 163 to 40 |
| 2,000 | 1,000 to 100 | 173 to 52 |

We expected that fall to explain the low gain of a busy host. It does not: the filter uses one probe of each direction in 50 ms. These are gains from
`sweep --seed 43001 --markets 4`, with the intervals of `VirtualGateway` changed:

| Frames; echoes a second | `even` | `drift` | `noisy-host` | Median bound in `even`, µs |
|---|---|---|---|---|
| 1,000; 1,000 | 0.99 | 0.99 | 0.92 | 136 |
| 400; 100, as at the peak | 0.99 | 0.99 | 0.92 | 143 |
| 125; 50 | 0.98 | 0.98 | 0.90 | 157 |
| 50; 50 | 0.98 | 0.98 | 0.88 | 157 |
| 50; 25 | 0.98 | 0.98 | 0.85 | 173 |

**The rate was left to fall.** A constant one would gain 0.01 to 0.07. But each probe is a packet, and more readings in one frame measure no further transit.
Even 400 a second from 2,000 gateways would take seven cores or more, and it would take them while a worker is short of CPU.

## CPU for each probe

A loop of `GatewayClockEstimator.addProbe` for 120 gateways, in thread CPU time on a busy Xeon host; three alternating runs:

| Frame interval | 0.3.0, ns | Now |
|---|---|---|
| 1 ms | 569 to 583 | 561 to 572 |
| 4 ms | 664 to 671 | 669 to 694 |
| 16 ms | 1,034 to 1,045 | 1,129 to 1,161 |

The filter's work is for each block, so a probe costs 9% more when there are few. The clock readings are above. The ingress makes no further system call, and reads the real-time clock once for
each socket read. A gateway makes one further `recvmsg` for each frame.
