# What widened the spread in `fanout.toml`

## Problem

`fanout.toml` had a spread p99 of 17 ms, against 3.8 ms for `quiet.toml` with the same audience. Its slow, disconnected and
partitioned participants were blamed, and the mechanism was unknown.

## Method

Temporary code logged each batch's spread and last participant, and every 2 ms sampled the stack and CPU time of any relay or
participant thread whose duty cycle had lasted over 4 ms. Safepoints and each thread's run-queue wait were logged too. Each run
is the whole scenario on 32 virtual cores, with under 1% steal time. The sampling itself lengthens the tail.

## Slow participants were not the cause

In the second run, seconds 8 to 21 have ten slow readers, 50 that are disconnected and replay, and ten that are partitioned.
Their median spread was 1.44 to 1.57 ms, the 90th percentile at most 1.74, and 9 of 3,323 batches took over 4 ms. No worker was
seen waiting on a slow reader's socket, and replay has its own thread. The tail was in three other periods:

| Period | Cause | Change |
|---|---|---|
| The first 13 s of load | Relays compiled their code on the few CPUs that are not pinned. A safepoint must wait for every thread, and some waited 20 to 70 ms for a starved one | `RelayWarmUp` |
| The relay's kill | `accept` blocked every worker for 18 to 30 ms without using CPU time. We attribute that to Linux doubling the descriptor table, which waits for an RCU grace period. It was gone in the next run | `DescriptorTable` grows it at the start |
| The same | The benchmark had seven participant threads for eight workers. Healthy participants therefore shared two threads with the dead relay's, and waited up to 62 ms for their handshakes and replay | Participants of a relay that a fault hits have their own threads |
| The relay's restart | The new JVM's threads ran on the CPUs of other nodes' pinned threads. This needs nodes that share a host | See [CPU pinning](cpu-pinning.md) |

## Results

One run a row.

| Version | Stack sampling | Spread p50 / p99 / p99.9, ms | Late | Batches over 4 ms: seconds 0 to 7; the kill's second |
|---|---|---|---|---|
| Before | Yes | 2.7 / 22 / 54 | 22% | 618; 86 |
| Descriptor table and separate threads, not measured apart | Yes | 1.6 / 19 / 40 | 4.0% | 301; 29 |
| With the warm-up | No | 1.75 / 8.9 / 15 | 4.2% | 50; 0 |
| With a new process confined from its start, fewer compiler threads and [other JIT options](recovery-load.md) | No | 1.52 / 3.1 / 9.6 | 0.6% | 7; 33 |

In the last row, the p99 was 1.9 ms from the first slow reader to the relay's kill, 4.0 ms in the 3 s before and 6.9 ms after.
The kill's second remains: its 500 TLS handshakes fill the CPUs that are not pinned, and safepoints took up to 11 ms in a relay.
Fewer handshake threads were not tried.

In the third row, 163 of the 241 batches over 4 ms were in the five seconds after the relay's restart. Once a relay is dead, each
worker has 167 participants instead of 125, and its keys alone take 2 ms; most late marks are from then.

The warm-up releases 6,000 batches to six real clients over loopback, on ephemeral ports, in about 3 s of one thread. It does not
cover replay.
