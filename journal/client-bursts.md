# Bursts from `submit` and the Python client

## Problem

An order is refused if its frame leaves more than a few milliseconds after its stamp. Both clients
lost orders that way when given a file or a loop, which is the first thing that a new firm tries.

All figures are from three hosts with 4 virtual cores, each running a replica, an ingress and a
relay, with the client on one of them. An outcome takes about 20 ms there. Payloads have 32 bytes.

## Python

`submit` only queued the order, and a task sent it when the event loop next ran. Now `submit` sends a
frame itself if none has left for 250 µs. One run each:

| Orders | Submitted between two awaits | Refused before | Refused now |
|---|---|---|---|
| 200,000 | 1,000 | 109,825 | 207 |
| 100,000 | 100,000 | 100,000 | 78 |

A frame for every order was not tried: it costs a TLS record and a system call each. Making `Record`
a named tuple instead of a frozen data class took the replay of 2 million orders from 8.7 to 5.0 s.

## `bilbrook submit`

It allowed 512 outstanding orders, which limited it to 25,000 a second. My first guess was to raise
the limit to 16,384. That was four times as fast and refused 73% of 200,000 orders: the JVM had not
compiled the TLS code yet, so each large frame took longer than its window. The limit now grows
with the number of outcomes, as the compiled code does. Two runs each, including 1.5 s of start-up:

| First limit | Last limit | Outcomes for each increase | 5,000 orders: refused | 200,000 orders: time | Refused |
|---|---|---|---|---|---|
| 512 | 512 | | 227, 171 | 7.1, 6.5 s | 402, 194 |
| 32 | 512 | 16 | 0, 0 | 7.7, 7.2 s | 841, 434 |
| **32** | **2,048** | **16** | 0, 0 | 3.7, 3.6 s | 1,386, 539 |
| 32 | 2,048 | 64 | 0, 0 | 5.8, 5.9 s | 247, 1,628 |
| 64 | 8,192 | 32 | 0, 0 | 3.9, 3.7 s | 4,436, 4,872 |

The remaining refusals come in groups, and the ingress logs frames that are 5 to 6 ms late, so the
client's thread is probably being descheduled. Resubmitting them was rejected: it would reorder a
firm's orders without being asked to.

## The first order of a Java client

The example in the gateway client's page submits as soon as `connect` returns. With default settings
its order was refused in 22 of 22 runs; the test that runs it has a window of a second, so it passed.
After the logon the client's thread loads and links the code for frames, which takes longer than the
window. With a pause of 50 or 250 ms before the order, 0 of 44 were refused. `connect` now returns
after eight frames instead, which adapts to the host: 0 of 45 were refused.

## The README's order on a local cluster

On one otherwise idle host with 8 virtual cores, `bilbrook local` refused 18 of 20 single orders from
`bilbrook submit`. Eight cores get the production timing, but the seven nodes and the client's JIT compiler
use all of them. The ingress logged frames over 5 ms late during each client's start, which uses up the firm's
credit; after that, a frame that is `slack` late gets its order refused.

My first guess was `awaitOutcomes`, which linked a lambda while it held the lock that each frame needs. That
was only part of it. Three alternating rounds of seven orders, at about 2% steal time:

| `slack` | Acknowledged, lambda under the lock | Lambda outside it |
|---|---|---|
| 1 ms, the default | 2 of 21 | 9 of 21 |
| **25 ms** | 21 of 21 | **21 of 21** |

`local` now writes 25 ms. A slot still closes as soon as the watermarks have passed it, so a larger slack delays
nothing while frames are on time. The default is unchanged, because it is time for which one firm can hold up a
real market without charge.

## A burst of 100,000 orders into a new JVM

`GatewayClientBenchmark` against a default cluster on the same 32 vCPUs, with the JVM's default options. A plain burst drops the
orders that get `BACKPRESSURE`. A retried burst follows it and repeats them. The rows are from different machines.

| Client | Refused of the accepted, in the first plain burst | Refused in the first retried burst |
|---|---|---|
| Only the send limit | 76, 59, 83% | 2.0, 5.5, 4.4% |
| A warm-up of buffers and AES-GCM, and a fair lock | 27, 36, 39% | 3.9, 7.0, 3.3% |
| No lock for a frame, and long records in the warm-up | 23, 14, 17% | 5.0, 3.4, 6.9% |
| Waiting callers poll | 0, 0, 5% | 3.9, 2.6, 4.3% |
| And 0.4 s after the logon | 10, 4, 13% | 2.4, 0.4, 2.6% |
| 2 s | 5, 9% | 0, 0.9% |
| **3 s** | 0, 0, 0, 0% | 0, 0, 0, 3.3, 0, 0% |

Stack samples first showed interpreted AES, and the client's thread waiting for the caller's lock. Removing both was enough on one
machine and not on the others. There the thread waited 20 to 78 ms for a CPU although half of them were idle. The likely cause is that
Linux starts a woken thread, such as a compiler's, on the waker's CPU. Not yielding in the idle loop did not help. The first `connect`
therefore waits until most compilation is over and the firm's credit has recovered.

One stall of over 6 ms still refuses one full frame, which is the 3.3%. Its cause was not recorded; G1 paused for 10 to 13 ms in other runs.

## One order on busy CPUs

`submit` does not wait for those 3 s, and 2 to 6 of 8 single orders were refused on an idle machine. No warm-up prevents a process from
being descheduled. The command now repeats its latest order, which cannot reorder anything. On two CPUs with four busy loops, 8 of 8
were acknowledged, six of them at the second attempt.
