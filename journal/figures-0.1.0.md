# The figures of 0.1.0

This was the performance page of commit `e8c3041`.

All figures are with default settings (TLS, fsync, clock learning, timed keys) and the checker on.
Every node, the load and the checker share one virtual machine: 32 AMD EPYC vCPUs, 128 GiB, one
virtual disk, Temurin 25. Its host is shared, and results follow the host's contention, which changes
within minutes, often without any reported steal time. The scenario runs are of commit `65d591e`. The costs of a frame
and a key, the floors and the sizing table were measured on 0.1.0 or earlier.
The report defines the figures. Runs on separate machines are in
several hosts, and the operators' commands are timed in operations.

Simulated participants that share a thread keep one copy of equal ciphertexts, and compute its digest once.
Each still receives, decrypts and verifies every batch.

## Against Aeron Cluster

Three runs of `bin/bilbrook compare scenarios/peak.toml --repeats 1 --trial-seconds 3` on a second machine, whose host was
contended in the first two. The peer is Aeron Cluster 1.49.3 with fsync: one client, arrival order, no TLS and no fan-out. The
service has 600 gateways, and 32 participants for latency or 4 for the highest rate.

| | Bilbrook | Aeron Cluster | Ratio in each run | Target |
|---|---|---|---|---|
| p99 at 2 million orders a second, ms | 27, 21, 8.2 to the last delivery | 15, 4.0, 3.8 to the acknowledgement | 1.8, 5.2, 2.2 | At most 0.5, **missed** |
| Highest rate with p99 under 20 ms, millions | 3.5, 4.8, 4.8 | 2.2, 2.2, 2.5 | 1.55, 2.15, 1.93 | At least 2, **met once** |

The peer's latencies are from its trials of 3 s. Its three full-length runs at that rate fell seconds behind, for a reason that
is not known, so the command's own `p99_ratio` of 0.00 is no fair result. The service's rate is limited by the leader's thread.

## Peak load

`bin/bilbrook bench scenarios/peak.toml`: 2 million orders a second, 600 gateways, 32 participants.
No run broke a promise. The tag `baseline` was measured earlier, on a second machine of the same kind, so the columns
did not alternate.

| | Three runs | `baseline` | Target |
|---|---|---|---|
| Latency p50, ms | 6.5, 3.1, 3.6 | 7.5, 4.9, 5.7 | |
| Latency p99, ms | 18, 4.1, 6.8 | 25, 11, 13 | 4.5, met once |
| Latency p99.9, ms | 23, 6.7, 34 | 34, 17, 23 | 10, met once |
| Spread p99, ms | 4.0, 0.18, 0.85 | 4.9, 2.0, 2.0 | 0.25, met once |
| Largest lead, µs | 23, 7.7, 15 | 14, 16, 13 | 20, met twice |
| Orders refused | 0 | at most 3 | 0.01% |
| Accuracy; raw stamps give 57.3% | 83.3 to 84.0% | 83.2 to 83.8% | |
| Gain; calibration error | 0.99 to 1.02; at most 0.016 | 0.99 to 1.01; at most 0.010 | 0.85; 0.05 |

The simulated gateways' monotonic clocks run free. With `slew_monotonic_clock`, as on Linux, one run of 10 s
with 0.1.0 had a gain of 0.96.

One run of ten minutes had 1.2 billion orders, no refusal after the warm-up, no election and no gap in the outcomes
above 62 ms. No node used more than 972 MiB. **Its delivery missed the targets by far:** 18% of the deliveries were late,
and the latency was 3.2 s at p50 and 10 s at p99. See falling behind.

| Stage, per batch | p50, ms | p99, ms | Floor | What the gap is |
|---|---|---|---|---|
| Window | 2.2 | 3.2 | The frame interval, 2 ms | A slot waits for the slowest of 600 gateways. A frame costs 12 to 15 µs at each end, half of it in the kernel, so shorter intervals do not fit |
| Merge | 0.10 | 0.29 | 0.03 ms of sorting | Cache misses |
| Commit | 0.57 | 1.9 | 0.5 / 1.8 ms for a C program's writes | Three replicas share the disk |
| Release | 0.24 | 0.66 | 0.2 ms for the tree alone | Copying 2.8 GB/s to the participants |

The stages are from the third run. **The window is the bottleneck.**

## Other scenarios

None broke a promise, flagged a good clock or had a reported-bound inversion. `full-scale.toml` needs 88 GB/s to the
participants, and was not run; several hosts has reduced runs.

| Scenario | Latency p50 / p99, ms | Spread p50 / p99, ms | Marked late | Notes |
|---|---|---|---|---|
| `cycles.toml` | 3.5 / 7.1 | 0.11 / 0.30 | 0.009% | Gain 2.83, threshold 0.557, calibration error 0.003 |
| `degrade.toml` | 3.9 / 8.2 | 0.15 / 0.58 | 0.003% | Gain 0.98, detection in 6 ms, degraded win ratios 0.74 to 1.12 |
| `asymmetric.toml` | 4.6 / 7.4 | 0.15 / 0.52 | 0.01% | Accuracy 84.3% against 65.4% raw; win ratios 0.03 to 2.1, calibration error 0.14 |
| `quiet.toml` | 9.0 / 15 | 2.1 / 5.1 | 7.0% | Lead 96 µs; win ratios 0.81 to 1.20 |
| `fanout.toml`, two runs | 14 / 75; 11 / 38 | 2.3 / 27; 1.7 / 9.4 | 18%; 2.9% | Lead 141 and 51 µs; live again in 1.9 and 1.7 s; 0.014% and 0.002% refused |
| `smoke.toml` on 2 cores | 21 / 45 | 1.6 / 10 | 63% | Gain 0.61 |
| `hot-gateway.toml` | 3.8 / 5.7 | 0.13 / 0.40 | 0.001% | None refused |
| `many-gateways.toml` | 16 / 23 | 0.20 / 3.1 | 0.3% | 2 orders refused |
| `high-rate.toml`, 6 million a second | 289 / refused | 0.28 / 20 | 7.8% | 32% refused |
| `large-payloads.toml`, two runs | 14 / 2,700; 5.3 / 13 | 2.7 / 2,700; 0.21 / 1.3 | 12%; 0.3% | In the first, 12 participants fell behind |
| `many-participants.toml` | 35 / 71 | 11 / 42 | 78% | 1 order refused |
| `misbehaving-firms.toml` | 1.8 / 2.6 | 0.016 / 0.064 | 0.02% | No other firm's order refused |
| `peak.toml` with those firms, two runs | 7.1 / 22; 4.6 / 18 | 0.15 / 1.7; 0.14 / 1.8 | 0.2% | No other firm's order refused, but **their latency misses the target** |

**With 1,000 participants the targets are missed:** spread p99 1.5 ms, latency p99 12 ms, and 0.1% marked
late. A key costs a relay worker 11 to 12 µs, against 9.2 for a C program, and each of eight workers
serves 125 participants. The target needs about twelve workers and as many participant threads.

### Falling behind

Eight simulated participants share a thread, and a relay has one replay thread. Once several of them are in replay at the peak
rate, they can take minutes to become live again. That happened in the run of ten minutes and with `large-payloads.toml`.
Which of the two threads is the limit was not measured. At a sustained 3 million orders a second, most of the 32
participants fell behind the retained log and failed with that error. The ciphertext's digest adds about 7% to such a thread
and may be the cause; see journal/slow-readers.md.

## Failures

`faults.toml` with ten consecutive seeds, at 2 million orders a second, on a second machine. Every run exited with 0,
left no order unresolved, and had no election beyond the four that its faults cause.

| Fault | Outage, ms | Target | Orders refused in the fault's window |
|---|---|---|---|
| Leader killed | 151 to 209 | 250 | None |
| Leader cut off | 217 to 259 | 400 | 4, in one run |
| Leader paused, 2 s after an ingress's restart | 218 to 389 | 400 | 87, in one run |
| Follower wiped or restored from an old disk | 30 to 132 | 400 | 168, in one run |
| Ingress killed | 179 to 308 | 400 | None |
| All replicas killed, from their restart | 2,670 to 3,060 | 5,000 | 5.3 to 6.4 million |

- Outside the fault windows, six runs refused 2 to 414 orders as `WINDOW_CLOSED`, and p99 was 21 to 127 ms.
- The catch-up after the full restart had further waits of up to 392 ms. They count in `max_outage_ms`.
- **A failover refuses orders if its backlog outlasts 3 s.** That happened at the peak rate in
  the acceptance check.
- `rolling-restart.toml` and `rolling-restart-kill.toml` each refused none of 80 million orders. Their longest outages
  were 84 and 167 ms.
- `overload.toml` offers 20 million orders a second for 2 s. The service acknowledged 6 to 7.5 million a second,
  refused the rest, and had no backlog 1 s later. Declared bounds stayed at 1.5 times the reported ones at p99.
- A cold cluster refused 20 to 20,000 orders in the warm-up at the peak rate, and up to 325,000 on a contended host.
- On two cores, the full restart of `every-fault.toml` takes 12 to 15 s.

## Sizing

| Resource | Needs |
|---|---|
| Ingress worker, one core | 120 busy gateways at a 2 ms frame interval, or 300 light ones |
| Relay worker, one core | 8 participants at the peak rate. Each key takes 11 to 12 µs, which adds to the spread |
| Replica | 3.5 cores, and a disk of its own that sustains 400 MB/s of synchronous writes at the peak rate |
| Network | 88 MB/s in one flow to each relay worker and participant, and 105 MB/s to each follower |
| Memory | 2 GiB for each node |
| Spare cores | At least a seventh of each host, for threads that are not pinned |
