# Transport: cost per message, and what idle threads do

## Problem

At peak the machine carries about 800,000 small TLS messages and 3 GB of ciphertext a second. The
transport should cost little more than the kernel does, and add no stalls of its own.

## Design

- Each thread has one selector and one set of scratch buffers. Complete frames are delivered in place.
- TLS runs on heap arrays, and sockets on direct buffers, with one copy between them.
- A plain message of 16 KiB or more is written at once, from the caller's memory if that is direct.
- A whole handshake step runs on an executor. Delegating only the engine's tasks would leave its
  creation and the client's key shares on the hot thread.

## Against the kernel's floor

`TransportBenchmark` (in the transport's test sources), against a throwaway C program that makes the
same `write`, `epoll_wait` and `read` calls. Loopback, an otherwise idle 8-vCPU AMD EPYC virtual
machine, three alternating runs.

| Time to send one message, µs | C | Plain | TLS |
|---|---|---|---|
| 200 B on 80 sockets each millisecond | 6.6 to 7.5 | 5.6 to 8.0 | 7.7 to 8.8 |
| 96 KB on 8 sockets each millisecond | 16.7 to 23.1 | 18.5 to 21.6 | |

Receiving a small message took 6.0 to 7.3 µs in C, and 6.5 to 7.2 µs of processor time with TLS on a
blocking thread. One thread sent 4.5 to 5.1 GB/s of 96 KB messages. Plain TCP is at the floor within
the noise, and TLS adds 1 to 2 µs. What remains is the kernel's TCP path, so only fewer messages can
save much.

## The tail came from the heap

With TLS the one-way p99 was ten times that of plain TCP. The JDK allocates 1.4 to 1.7 KB for each
record at each end, but collection was not the cause. ZGC grew the heap instead of collecting, and the
thread that needed a new 2 MB page waited for the kernel to supply it.

| Heap | One-way p99, µs |
|---|---|
| `-Xms256m -Xmx1g` | 798; 1,444; 1,418 |
| **`-Xms512m -XX:SoftMaxHeapSize=448m -Xmx1g`** | 150; 136; 216 |

On a busy machine, the Serial collector with a 16 MB young generation gave 350 to 851 µs.

Not built: a record layer of our own, which would remove the allocation. It needs the traffic keys
from the JDK's internals, or our own cryptography, for at most 2 µs a message.

## Queue storage

Each connection first kept its own send and receive buffers, so hundreds of connections touched
hundreds of cold pages. Queues now borrow storage from a per-thread pool only while they have content.
Blocking receiver, three alternating runs:

| | Own buffers | Pooled |
|---|---|---|
| TLS, 1 KB on 600 sockets: send, µs | 13.8 to 15.8 | 12.6 to 15.4 |
| The same: one-way p99, µs | 834 to 2,081 | 93 to 134 |
| Plain, 96 KB on 200 sockets: send, µs | 20.3 to 22.6 | 17.6 to 23.5 |
| The same: one-way p99, µs | 1,113 to 2,045 | 434 to 953 |
| TLS, 200 B on 1,000 sockets, both threads saturated: send, µs | 10.8 to 11.6 | 11.8 to 13.8 |

The mean did not improve, and was worse in the last case. The pool stays for its tail, and because an
idle connection holds no buffer. Claimed space is zeroed, since it has held other firms' messages.

## Congestion control: a wrong guess

The machine's default is BBR, which paces packets, so it looked like a source of delay. In the C
program, Reno and CUBIC were no better beyond the noise: 96 KB had a p99 of 78 µs under all three, and
a small send took 6.3 to 6.8 µs with Reno against 6.6 to 7.5. Choosing it per socket would need native
calls, so the default stays.

## Idle policy

One receiver thread, 200 B messages, beside unrelated builds on 32 vCPUs; two runs each.

| Between empty polls | p50, µs | p99, µs | Processor |
|---|---|---|---|
| `Thread.yield()`, and back off after a slow yield (first version) | 17; 16 | 1,863; 67 | up to a core |
| Spin | 14; 13 | 86; 28 | a core |
| Spin, and back off after one preemption | 16; 15 | 712; 26 | a core |
| Sleep 50 µs | 86; 86 | 3,129; 173 | 0.3 core |

Yielding was meant to be polite and to detect a shared core. It gives the core away for a whole time
slice, to any runnable thread, so it made the tail worse than spinning did.

Spinning fails when there are more polling threads than cores. `smoke.toml` pinned to eight busy cores,
one run each:

| Policy | Latency p50 | p99 |
|---|---|---|
| Always spin | 14.7 ms | 26.6 ms |
| Spin, back off after repeated preemption | 11.1 ms | 41.3 ms |
| Always block | 6.3 ms | 12.2 ms |

On four cores, blocking refused no order and the adaptive policy refused 19%. These runs overlapped
with others, so only their order is informative.

## Choice

- Below six cores, no thread polls.
- Otherwise a `LOW_LATENCY` thread spins until 10 ms after its last work. After four preemptions within
  100 ms it sleeps 50 µs between polls, for a period that doubles from 50 ms to 2 s.
- A follower's sequencer and release threads are `StandbyAgent`s, and block.

Open: on eight shared cores blocking beat the adaptive policy. A selector cannot wait for less than a
millisecond, so the back-off must sleep without watching its sockets; `epoll_pwait2` would remove that
compromise, but needs native calls that Java 17 clients lack.
