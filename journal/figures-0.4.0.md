# Figures of 0.4.0

The manual held these until [0.5.0 was measured](cost-of-release-0.5.0.md). Every node, the load and the checker shared one virtual machine
with 32 AMD EPYC vCPUs on a shared host.

## Peak load

`bin/bilbrook bench scenarios/peak.toml --set log.retention_bytes=1GiB`: 2 million orders a second, 600 gateways, 32 participants. No run lost or moved an order.
The short runs have `duration_s = 16` and the surge at 8 s, and ran on another machine and an earlier build of 0.4.0. [The comparison](../docs/reference/performance.md#against-aeron-cluster) has three more full runs.

| | One run of 30 s | Three runs of 16 s |
|---|---|---|
| Share of the time that the vCPUs waited for the host | 0.4% | Under 0.05% |
| Orders refused | 0 of 60 million | Under 0.0001% |
| Latency p50 | 8.6 ms | 6.3, 6.0, 6.5 ms |
| Latency p99 | 18.6 ms | 11.7, 10.9, 15.8 ms |
| The same for the four threaded clients | 18.7 ms | 11.6, 11.1, 16.2 ms |
| Spread p99 | 3.3 ms | 1.6, 1.5, 2.7 ms |
| Deliveries marked late | 0.38% | 0.08, 0.12, 0.35% |
| Gain | 0.98 | 1.00, 0.99, 1.00 |

Times below are p50 / p99 in milliseconds. The floors are estimates for this hardware, from the costs of its system calls and writes. The last column
is the share of [the slowest 1% of the batches](../docs/reference/benchmark-report.md#the-slowest-batches) whose longest stage it was, in the four runs.

| Stage | 30 s | 16 s, median | Floor | Limited by | Slowest batches |
|---|---|---|---|---|---|
| Window, with the leader's read | 5.2 / 7.5 | 2.6 / 5.1 | 0.8 / 1.2 | A load thread sends 100 gateways' frames in turn, and their cost sets an interval of 2 to 4 ms | 47 to 82% |
| Merge | 0.35 / 1.5 | 0.51 / 1.3 | 0.05 | One thread, with batches of up to about 8,000 orders | 0 to 2% |
| Commit | 1.6 / 4.7 | 1.3 / 3.2 | 0.5 / 1.8 | One disk for three replicas | 7 to 21% |
| Commit to the end of the send window | 0.52 / 1.8 | 0.51 / 1.7 | | The ciphertext must reach every participant first | 0 |
| Release time to the last delivery | 0.58 / 3.5 | 0.53 / 1.7 | 0.25 / 0.5 | Five participants share a thread | 7 to 34% |

There is little spare CPU, so **a contended host may not sustain this load.**

## Against earlier versions

`peak.toml` alternated with each version on one machine, with the same retention. No run broke a promise that could be judged. The vCPU wait in the first table also covers the runs under [failures](#failures).

| | 0.4.0 | 0.3.0 |
|---|---|---|
| vCPU wait | 85, 35, 1 s | 253, 58, 1 s |
| Latency p50 | 7.9, 8.2, 5.3 ms | 23, 9.9, 5.5 ms |
| Latency p99 | 18, 17 ms; not recorded in the third run, whose p99.9 was 18 ms | 187, 35, 23 ms |
| Spread p99 | 3.8, 3.9, 1.3 ms | 170, 14, 4.8 ms |
| Deliveries marked late | 0.8, 0.6, 0.08% | 38, 9.2, 1.2% |
| Orders refused, of 60 million | 114, 0, 0 | 2,375; 3,209; 0 |
| Gain | 0.99, 0.99, 1.00 | 0.92, 0.86, 0.97 |

The [baseline](baseline.md) ran on a host that was heavily contended in the first two pairs. There 0.4.0's wait also covers a further scenario. A run of 0.4.0's benchmark takes about half as much CPU time again.

| | 0.4.0 | The baseline |
|---|---|---|
| vCPU wait | 850, 644, 0 s | 425, 304, 8 s |
| Latency p50 | 36, 46, 5.6 ms | 70, 47, 5.2 ms |
| Latency p99 | 105, 153, 11 ms | 220, 138, 39 ms |
| Spread p99 | 31, 37, 1.6 ms | 161, 102, 27 ms |
| Orders refused, of 60 million | 2,758; 2,799; 0 | 470, 80, 0 |
| Gain | 1.00, 0.99, 1.00 | 0.92, 0.98, 1.01 |

## Failures

`faults.toml` followed each of those runs. No order was lost, moved or duplicated. **A partitioned or paused leader and a killed ingress mostly cost over 250 ms, and a full restart is no faster than in 0.3.0.**
Nearly all `OVERLOADED` refusals followed the kill of all replicas.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Outage for a killed leader | 207, 221, 201 ms | 216, 212, 192 ms |
| Outage for a partitioned leader | 324, 316, 245 ms | 364, 567, 207 ms |
| Outage for a paused leader | 283, 262, 228 ms | 359, 752, 361 ms |
| Outage for a replica with an old disk; a wiped one | 69, 37, 29 ms; 69, 76, 43 ms | 56, 232, 29 ms; 84, 126, 57 ms |
| Outage for a killed ingress | 412, 580, 257 ms | 394, 376, 370 ms |
| Outage for a kill of all replicas | 3.8, 3.5, 2.8 s | 3.8, 3.3, 2.4 s |
| Latency p99 | 225, 68, 39 ms | 87, 153, 70 ms |
| Refused as `OVERLOADED`, of 96 million | 3.5, 3.2, 3.3 million | 3.8, 4.8, 2.5 million |
| Refused as late | 2, 13, 10 | 936, 35, 112 |
