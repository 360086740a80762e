# The order path between hosts

## Question

One 32-core machine carries 2 million orders a second without an automatic action. It cannot say whether separate hosts do, with their
slower links, steal time and uneven speeds. Packet timestamps, the logged topology, the endpoint selector, the placement function and the
new shedding have run only on loopback. The full job needs all of them, whatever the feed's format.

So: **does the full job's order path hold its rate between hosts, with no needless action, and survive its three faults?** That path takes
a coordinator, three replicas, five ingresses and five hosts of gateways. `bench-deploy` plans five ingresses from 25 hosts on. The audience
is reduced to 12 participants, since the feed cannot yet reach 1,000 at this rate.

## Result

Two **reduced** runs, one each, on 25 virtual hosts of 8 cores at commit 266d7290, with `spread_target=20ms` and a retention of 2 GiB. The load is that of
`full-scale.toml`. Traffic went through tunnels that use the hosts' cores, and hosts differ in speed. Participants shared their edge's host and their
decryption, two to a host.

| | No fault, 30 s | Three faults, 48 s |
|---|---|---|
| Acknowledged | 99.990% | 99.854%; 0.2% of healthy gateways' orders refused outside the fault windows |
| Latency p50 / p99 | 43 / 148 ms | 129 / 960 ms |
| Core spread p99; late | 48 ms; 0.9% | 26 ms; 28% |
| Evictions, drains, leader changes, disconnects | 0, 0, 0, **119** | 2, 0, 1, 0 |
| Outage for the leader, an ingress, an edge | | 291, 293, 126 ms; the edge's participants were on time again after 11.5 s |
| Bytes for each order: feed, log, sent by the leader | 44.2, 54.7, 173 | 44.2, 54.2, 169 |
| Gain over raw stamps | 0.00 | -0.05 |

Nothing was lost, moved or duplicated. True time was known only to 9 and 47 ms, so the promises about time were not judged.

- **The path holds the rate.** The leader's host sent 346 MB/s, and steal time was 1 to 31%.
- **The 119 disconnects follow one needless move.** Four workers on two ingresses sent the leader no fragment for 125 ms at the same moment, and it moved their
  gateways. Whether the leader's input or their hosts stalled is not known.
- **The clocks' corrections gain nothing here,** where the least round trip is 2 ms; see below.
- The window is the slowest stage in both runs. Its p99 of 898 ms in the second was on the second leader.

## Why the gain is zero

We suspected the measurement: a host's error of true time shifts its simulated clocks, and a correction of that error is scored as wrong.
But the reports' `clock_errors` show that the service corrected almost nothing, rightly or wrongly:

| | No fault, 600 gateways | Three faults, 480 gateways |
|---|---|---|
| Median size of the injected error | 9.4 µs | 9.5 µs |
| Median size of the correction | 0.14 µs | 0.18 µs |
| Correlation of the two | 0.07 | -0.03 |
| Median declared bound in `clock_traces` | 2.1 ms | 1.5 ms |

So the order was nearly that of the stamps, and exact true time would also have shown a gain near zero. Declining to correct is the intended response
to paths whose asymmetry can be a hundred times the clock errors. The runs kept no probes, so whether a better estimator could gain there is not known.

The measurement could not have shown a gain reliably either: races span 15 µs, and true time was known to 9 and 47 ms. The report printed its
figures without saying so. It now marks them as not judged above an uncertainty of 10 µs, and keeps them, because races within one host are still scored correctly.
