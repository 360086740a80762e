# A full restart on two cores

## Problem

`every-fault.toml` kills all replicas, and the benchmark gives up 20 s after the last progress. On two cores the replicas
often needed longer than that, so the process test failed there.

All figures are from two vCPUs of an 8-vCPU virtual machine whose speed varied by a factor of about two, with one to
three other runs on the other vCPUs. Compare only within a row or between runs made at the same time.

## Where the time went

A replica's start is about 3.5 s of CPU, 1.5 s of it on the main thread, and almost all of that is class loading and
interpretation: no library takes more than a fifth. But the main thread got a tenth of a core, because the scheduler
shares the cores among threads, and the rest of the cluster was not idle:

| Cost | Evidence |
|---|---|
| Idle wake-ups | A cluster with no client woke 15,000 times a second and used both cores. Each wake-up cost over 100 µs, in cold caches and profiled code |
| JIT compilers | 53 s of the 160 s of CPU in a run |
| Rejected logons | 12 gateways made 440 TLS handshakes in 20 s, each to be told that there was no leader |
| The cipher's warm-up | 3 to 4 s of wall time on each replica's main thread, before it could listen for relays |

## Changes

| Change | Effect |
|---|---|
| The cipher warms up on the model thread, and only on hosts with eight cores | Not measured by itself |
| Probes of a replica on the same kernel are 40 ms apart from the start, not 4 ms | None measurable: the time thread's cost was its wake-ups |
| String concatenation is compiled inline | Not measured by itself |
| C2 thresholds are ten times higher | C2's CPU in a run fell from 33 s to 7 to 9 s |
| A link that is rejected after its handshake backs off up to 16 handshake durations | Not measured by itself. It changes nothing on a host where a handshake takes a few milliseconds |
| The log's maintenance thread parks up to 20 ms after a long time without work, on every host | 2,290 to 180 wake-ups a second |
| Nodes on a shared host block for 25 ms, or for 10 ms divided by the core count on the order path | With the row above, 15,000 to 5,000 wake-ups a second and 2.0 to 1.1 cores |
| C1 does not profile | Seven nodes ready in 19.3, 19.6, 25.6 s instead of 22.3, 23.3, 27.4 s |
| C1 does not profile and has three times its thresholds | Full restart 14.4 and 10.6 s instead of 21.0 and 13.0 s |

| | Before | After |
|---|---|---|
| Full restart | 12.7, 15.8, 23.2 s, and five runs that gave up | 9.5, 9.8, 10.6, 13.9, 14.4 s |
| `smoke.toml`, wall time | 55, 71 s | 36, 39, 42 s |
| `smoke.toml`, refused | 0.003%, 0.08% | 0.03%, 0.03%, 0.08% |
| `smoke.toml`, median latency | 24, 39 ms | 46, 57, 80 ms |

The later timers cost latency. On a host this slow, the margin to the benchmark's limit is still less than a factor of two.

## Rejected

| Option | Result |
|---|---|
| C1 only | The fastest start, but `smoke.toml` refused 50% and 76% |
| C2 only for the ciphers, by compiler directives | Elliptic curves lose their intrinsics too: handshakes took 17 s of CPU instead of 12 s, and the restart 15 and 18 s |
| A timeout on the order path that grows without work | Heartbeats every 20 ms count as work, so it hardly grew |
| An AOT cache, which links classes under the serial collector | The largest single gain: seven nodes ready in 12.7 s instead of 21.2 s. But it needs a training run for each build and class path, which on two cores costs more than one benchmark run saves. It is the next step if two cores must be faster |

The first guesses were segment preallocation and certificates. Preallocation is about 2% of the CPU, and loading the
certificates is class loading like the rest.

## A test that was loosened by mistake

`OrderEntryClusterTest` expects no refusal among 10,000 orders, and failed on a busy four-core host. Its `ingress.slack`, and
that of `FeedClusterTest`, was raised from 200 to 900 ms. That was wrong: the refusals were defects of the ingress. Both
tests are back at 200 ms; see journal/window-closing.md.

## A second look

Three runs at a time on an 8-vCPU machine. `every-fault.toml` had a full restart of 11.5 and 12.1 s with 0.1.0, and 11.7
and 15.0 s after the changes in recovery-load.md. Six earlier runs of the new code took 15.0 to 18.6 s. In those, the
second follower fault came before the first follower had restarted, so the market had already stopped; 0.1.0 was not run
beside them.

In 11 s of a restart, the three replicas got 7.4 s of CPU, 2.4 s of it on their main threads. The nodes and clients that
only waited for them used the rest.

| Option | Full restart, s | Without it |
|---|---|---|
| Ingresses and relays at nice 8 from the kill on | 8.7, 12.2 | 15.0, 11.7 |
| No bytecode verification, in a scenario with only the restart | 10.6 | 11.4 |
| C1's thresholds about three times higher again, in the same scenario | 14.0 | 11.4 |

None is a certain gain, so none was kept.

Six further pairs ran side by side on two vCPUs each, with the CPUs swapped in each pair. The full restart took 7.7, 9.9, 10.1,
11.2, 14.5 and 14.6 s with 0.1.0, and 11.7, 12.6, 12.9, 13.6, 14.7 and 15.4 s after the changes. The new code was slower in five
pairs, by 0.8 to 4.9 s; the longer warm-ups are the suspect. All twelve runs passed.
