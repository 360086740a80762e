# Giving polling threads their own CPUs

## Problem

At the peak rate every stage had a p99 of several times its median, and the runs showed 2 to 5% of
stolen CPU time. We blamed the host's other tenants, and treated the tail as noise.

That was wrong. A C program with 4 to 30 threads that only read the clock lost at most 0.05% of each
thread's time to gaps above 0.5 ms, on the same virtual machine within minutes of those runs. The stalls
were our own.

## What stalled the threads

Two seconds of `sched_switch` events at the peak rate, with about four CPUs idle throughout:

| Preempted | By | Times | Total, ms | Longest, ms |
|---|---|---|---|---|
| Consensus | The log writer | 3,066 | 187 | 0.8 |
| Ingress workers | Sequencer threads | 1,271 | 99 | 1.6 |
| Relay workers | Release threads | 1,034 | 48 | 0.8 |
| Ingress workers | The collector's director | 723 | 27 | 0.3 |
| Ingress workers | A collector's worker | 4 | 10 | 4.5 |

The kernel wakes a thread on a running virtual CPU rather than on a halted one. An order passes about
twenty polling threads, and a stall of any of them delays it. A preempted thread also starts to sleep
between polls (`transport.md`), and is then itself woken on another thread's CPU.

## Options

Single runs of `peak.toml`, shortened to 10 s. Times are p99 in ms.

| Option | Frames late | Window | Merge | Release | Latency |
|---|---|---|---|---|---|
| No affinity, 7 gateway threads and 4 ingress workers | 0.38 | 9.6 | 2.5 | 3.2 | 38 |
| The same, with a script that pins 25 polling threads and confines the rest | 0.16 | 6.8 | 1.1 | 1.4 | 22 |
| Shenandoah with huge pages, no affinity | 2.5 | 41 | 4.7 | 6.3 | 80 |

The last row tested a second guess, that TLB misses on ZGC's small pages were the cost. It ran before the
load threads were fixed (`load-threads.md`), when ZGC gave 38 to 123 ms. A later run gave six ingress
nodes different options: a frame cost 12.5 to 13.5 µs with ZGC, 12.7 to 15.4 with Shenandoah and huge
pages, and 12.5 to 14.0 with the parallel collector and huge pages. ZGC stays.

Not built:

- **Real-time priority, or isolated CPUs.** Both need root, or a reboot.
- **Pinning by the benchmark.** It would hide a tail that an operator with default settings would have.
- **Pinning the polling threads alone.** The table shows that the others must be kept away.

## Choice

Each process runs a `ThreadPinner` ([recovery-load.md](recovery-load.md) has its later changes). Four times a second it claims a CPU for each polling thread that is
busy, and confines its other threads to the CPUs that no process has claimed. Claims are byte-range locks
on one file, so nodes that share a host need no configuration, and a killed node's claims end with it.

- A follower's idle threads hold no CPU, and a new leader has its CPUs within half a second.
- A thread that waits for its own CPU gives it up. That covers containers which cannot see each other's
  locks.
- A seventh of the CPUs stay shared, for compilers, collectors and disk writers. With a fifth, two of
  `fanout.toml`'s 27 polling threads had no CPU: the window's p99 was 24 ms against 13, in one run each.
- It is off below 16 CPUs, where it has not been measured.
- A child process inherits its creator's affinity, and would size itself for the shared CPUs. The local cluster
  therefore starts nodes through the pinner.

## Assignment instead of negotiation

The negotiation placed threads differently in every run, needed a shared lock file and five thresholds, and could not be
read from any file. Each node now has `cpus` in the cluster file. Commit e8c3041 has the negotiation.

- **Deriving the CPUs in each node** would have kept pinning on by default. But containers with different host names on one
  machine would all choose the same CPUs, and nothing would give them up. So a node without `cpus` is not pinned, and
  `init --host-cpus` and the local launcher write them.
- Three CPUs for each local replica would leave too few at the peak rate. Only the leader's release and sequencer threads
  are pinned, so the replicas of one host share those two.
- Suspending the pinning while the other threads starve stays, for the reasons in [recovery-load.md](recovery-load.md).

The two designs have not been timed against each other in isolation.

## A whole cluster on 16 CPUs

The benchmark pinned from 16 CPUs, a limit that was meant for a host with few nodes. Seven nodes and the load then took 13, most of them idle, and every other thread shared three saturated ones.
The first guess, other programs on the machine, was wrong: `mpstat` showed those three at 100% beside three idle CPUs.

All runs had 16 CPUs of the 32-core virtual machine, whose other half was busy. The last two loads alternated; the first did not, and its unpinned runs had 15 CPUs.

| Load | Pinned | Not pinned |
|---|---|---|
| `every-fault.toml`: longest outage | 7 s in nine of ten runs, because a restarted replica was not back before the next lost its disk | 211 to 249 ms in eight runs |
| `smoke.toml`: latency p50; p99, ms | 2.9, 2.5, 2.3; 484, 35, 13 | 3.8, 5.2, 5.0; 17, 23, 25 |
| The same: spread p50, µs | 192, 170, 125 | 464, 1,010, 719 |
| 400,000 orders a second from 200 gateways: latency p50; p99, ms | 21, 33, 46; 140, 164, over 1% refused | 9.4, 9.7, 6.2; 73, 40, 22 |

The benchmark now pins from 24 CPUs, which leaves at least four shared. That costs a light load its better median and spread. Between 17 and 23 CPUs nothing was measured. `init --host-cpus` is unchanged.
