# A whole cluster on two cores

## Problem

`smoke.toml` (20,000 orders a second, seven nodes and the load generator) pinned to two cores kept
every promise, but refused up to 85% of the orders, and a 16 s scenario took up to 100 s.

`perf record` by thread name showed where the two cores went, in cores:

| Threads | Share |
|---|---|
| C2 and C1 compilers, for the whole run | 0.6 to 0.9 |
| Time service | 0.2 to 0.3 |
| TLS handshakes, for 40 s: attempts timed out and were repeated | 0.2 to 0.3 |
| Control, replay, log history and maintenance, which had no work but woke every millisecond | 0.2 |
| Each stage of the order path | about 0.1 |

The first guess was that the idle policy was wrong. It was not: with blocking threads 85% were refused,
and with short sleeps 94%. The load is a minor cost beside eight JVMs that all start at once.

## Options

Four runs at a time on an 8-vCPU machine, each pinned to two vCPUs, so the runs disturbed each other.
All include the longer timeout of idle threads, which was not measured by itself.

| JVM options | Wall time, s | Refused | Latency p99 |
|---|---|---|---|
| Defaults (ZGC, touched heap) | 96; 62 | 47.5%; 0.06% | infinite; 124 ms |
| Serial collector | 72 | 0.8% | 251 ms |
| Less inlining | 89 | 0 | 75 ms |
| **Both** | 55; 41; 44 | 11.7%; 0.002%; 0.0005% | infinite; 39; 35 ms |
| Both, and higher C2 thresholds | 39 | 0 | 44 ms |
| Both, and compiler threads at nice 5 | 39 | 0 | 35 ms |
| Serial, C1 only | 36 | 4.9% | infinite |
| Serial, C2 only for the cryptography packages (compiler directives) | 42 | 0 | 35 ms |

C1 alone starts fastest, but has no AES or GHASH intrinsics, so participants cannot decrypt the feed.
The last three refinements that worked were within the noise of "Both", and need diagnostic flags or
more tuning.

## Choice

`jvm/shared-host.options` holds "Both". It applies only to a local cluster and its load generator on
fewer than six cores. A node on its own host keeps the defaults, however small that host is.

Two changes in the transport came with it. An idle `BLOCKING` loop lengthens its timeout to 10 ms, and
a handshake step of a connection that has already been closed is skipped.

One run in three of the chosen options still refused orders, so two cores remain marginal.
[A full restart on two cores](small-host-restart.md) has the later changes.
