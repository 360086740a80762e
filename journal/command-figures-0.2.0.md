# The commands' times in 0.1.0 and 0.2.0

These logs were 16 to 19 times as long as that of [the current figures](../docs/reference/performance.md#commands-and-clients), and have not been timed since.

Version 0.2.0 on one 32-core AMD EPYC virtual machine, from the release archive; one run for each figure. The small log has
3 orders, and the large one 102 million from `peak.toml`, in 5.6 GB.

| Command | Small | Large |
|---|---|---|
| `orders --at TIME --firm NAME`, with 904, 15,793 and 286,293 rows | | 1.3, 1.4 and 2.0 s |
| `orders --at TIME`, with 2.1 million rows | | 3.9, 4.2 and 4.3 s |
| `orders` without a time; on the large log for one firm | 0.7 s | 13.7 s |
| `explain` | 0.6 s | 0.9 s |
| `verify` | 0.7 s | 6.5 s |
| `deliveries --summary`; the large record has 1 million deliveries | 0.4 s | 1.3 s |
| `log backup`, and again to the same directory | 1.3 s | 12.2 and 1.5 s |
| `firm add`; `firm import` of 600 firms | 1.9 s | 3.5 s |
| `firm list`, `firm suspend`, `status`, `halt` and `resume`, with 602 firms | | 2.0 to 2.5 s |

Beside `peak.toml`, the Python client followed 105,000 results a second for 24 s, on a third of a core. It shared the busy
host's CPUs, and 22 to 48% of its batches were marked late.

Three virtual machines (4 AMD EPYC vCPUs, 16 GiB, Temurin 25) each ran a replica, an ingress and a relay of version 0.1.0.
The log held about 120 million orders from 600 gateways, in 6.5 to 6.8 GB, and there was no other load. Times include the
start of the process. Memory is the peak resident size, and does not grow with the log.

| Operation | Runs | Time | Memory |
|---|---|---|---|
| `explain`, pairs all over the log | 10 | 0.70 to 0.85 s | 110 MB |
| `verify`, 4 threads | 3 | 10.3 to 11.2 s | 450 MB |
| `tail --from 1 --to 1000000` | 1 | 2.6 s | 160 MB |
| `tail --from 1 --to 100000000`, as `jsonl`, `csv` and `none` | 1 each | 47, 53 and 29 s | 180 MB |
| `log backup` | 3 | 6.4 to 9.5 s | 430 MB |
| `log backup` again, to the same directory | 3 | 1.5 to 2.0 s | 430 MB |
| `log restore` | 3 | 6.6 to 10.3 s | 430 MB |
| Export of 197 to 200 segments after lowering `retention_bytes`, from the first copy | 3 | 8.2 to 10.5 s | 940 MB, the replica |
| Restart of one replica, until ready | 3 | 5.8 to 6.5 s | 900 MB |
| Restart of all nine nodes, until ready | 1 | 9.3 s | 910 MB, a replica |
| Replacement of a replica, from its empty log until ready | 1 | 93 s; it votes after 1 s | 970 MB |

| Client, with 32-byte payloads | Runs | Time | Refused as late | Memory |
|---|---|---|---|---|
| `submit`, one order | 30 | 0.9 to 1.2 s | 1 of 30 | 110 MB |
| `submit`, 1 million orders | 3 | 8.1 to 8.7 s | 0.15 to 0.18% | 180 MB |
| Python, the [example](../docs/clients/python.md) | 1 | 0.8 s | | 32 MB |
| Python, 1 million orders, 10,000 at a time; from the logon | 3 | 7.4 to 13.4 s | 0.3 to 1.8% | 40 MB |
| Python, replay of 10 million orders | 1 | 20 s | | 48 MB |

`GatewayClientBenchmark` measured one `GatewayClient` of version 0.2.0 in a new JVM, against an otherwise idle cluster on the same 32 vCPUs.

| Measurement | Result |
|---|---|
| 400 single orders, to the acknowledgement | p50 1.8 ms, p99 2.6 ms; none refused |
| Eight bursts of 100,000 that drop what gets `BACKPRESSURE` | 2,500 to 46,000 accepted; none refused |
| Six bursts that retry until all 100,000 are accepted, in 99 to 147 ms | None refused in five, and 3.3% in one |
