# What a frame costs, and what shortens the window

## Problem

The window is the slowest stage of `peak.toml`, at 3.4 / 5.0 ms (p50 / p99) against a floor of 0.8 / 1.2. It is about one frame
interval plus one slot plus the transit time, and the CPU time of frames and replies sets the interval.

## Method

All figures are from a 32-vCPU virtual machine with a load average of 70 to 220. A local cluster on seven of its CPUs refused 16 to 86%
of the orders, so its profile showed only the overload. `FrameCostBenchmark` therefore runs a real worker and 120 real clients, with real sockets
and 420,000 orders a second, in a virtual time that advances by their CPU time. Equal runs still differ by up to 30% in CPU time. So shares come from
one profile, and small differences from a loop that alternates both variants on one thread.

## Profile

Percent of all samples, at about 32,000 frames and 14,000 replies a second:

| Worker | 47 | Gateways | 53 |
|---|---|---|---|
| Writing replies over TLS | 15 | Reading replies, of which 3.7 sends a bare TCP acknowledgement | 14 |
| Reading and decrypting datagrams | 4.6 | Sending datagrams, in the kernel | 10 |
| Reading and decrypting TLS | 3.5 | Encrypting datagrams | 2.9 |
| Clock estimation | About 3 | Frames over TLS, which are 14% of the frames | 6.0 |
| Scanning the windows | 1.7 | Reading send timestamps | 2.3 |
| Polling | 2.2 | Polling | 2.6 |

The earlier figure of 13 µs for a frame included its share of the replies. They are a fixed cost, which no interval changes.

## Changes

| Change | Effect by itself | Verdict |
|---|---|---|
| IPv4 sockets for IPv4 datagrams | A send takes 4.1 µs instead of 4.6, and a read 1.03 instead of 1.07, in three rounds of 30,000. The JDK's IPv6 socket looked up the route each time | **Adopted** |
| Delayed acknowledgements of replies | A read takes 1.3 µs instead of 5.0, but on loopback the write takes 7.0 instead of 5.5 | Rejected: it moves much of the cost to the worker |
| At most one follow-up frame in 5 ms | At a 2.5 ms interval, 27% fewer frames over TLS and 4% fewer in all | Rejected: it halves the unbiased probes of the gateways that race |
| No datagram copy of follow-up frames | Not run. It saves 4% of the frames, but the load generator would have to read a send timestamp for every frame | Rejected |
| Clock estimation after the slot closes | Not built. It is 6% of the worker, and the orders of a frame need its result | Rejected; we had guessed that it was large |
| Fewer replies | Not built. They already accumulate 10 ms of outcomes, and each carries half of a clock probe | Rejected |
| Replies as datagrams | Not built. We estimate 15% of both ends. Outcomes would need a second repair path | Open |

## Aligned frames

With random phases, every slot waits a whole interval for its last watermark. If all gateways send just after one boundary, a slot waits for the
next boundary and the burst. `Status` gives the phase on the gateway's own monotonic clock, computed from its last watermark, so no network
jitter enters it. The probes stay in these frames, because kernel timestamps exclude the queue at the worker; separate probes would double the messages.

Window p50 / p99 in ms, in the last two of 11 to 14 virtual seconds, one run each:

| Gateways' CPU | Interval | Random phases | Aligned, replies at once | Aligned, replies after the burst |
|---|---|---|---|---|
| Eight cores, prototype | 2 ms | 2.8 / 4.9; 2.5 / 2.8 | 1.8 / 2.9; 1.8 / 2.9 | 1.7 / 2.5; 1.7 / 2.6 |
| Eight cores | 2 ms | 2.5 / 2.8; 2.5 / 4.1 | | **1.8 / 3.0; 1.8 / 2.9** |
| One core, 90% busy | 2.5 ms | 3.1 / 4.0; 3.2 / 5.1 | | 3.0 / 5.0; 3.0 / 5.2 |
| One saturated core, prototype | 2 ms | **2.6 / 4.8; 2.6 / 3.4** | 2.7 / 4.4; 3.1 / 4.5 | 2.7 / 4.9; 3.9 / 5.3 |

On eight cores the worker was also 52 to 74% busy instead of 78 to 93%, because it reads a burst in few system calls. On one core the burst
lasts most of the interval, and the gain is gone. The load generator runs 100 gateways on each thread, so `aligned_frames` was off by default until [real runs](latency-tail.md#aligned-frames) contradicted this.
Accuracy with it, and a market between real hosts, were not measured.

## The probe rate under load

A limit of 10 ms on the intervals of frames and replies keeps 100 probes a second, but `ExcessLoadTest.excessLoadKeepsGoodput` then reaches 72% of
its best goodput, where 90% is required. We had guessed that shorter runs slowed the leader. The timeline shows otherwise: the workers, with 300 gateways each,
are saturated, and the leader uses under half of its CPU. With frames every 10 ms and replies every 20 ms the test passes. So separate probe messages would not
help, and a steady rate in both directions needs cheaper replies or more workers.
