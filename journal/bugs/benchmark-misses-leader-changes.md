# The benchmark missed leader changes and evictions on a busy host

Fixed. Found by CI, where `BenchCommandTest.keepsEveryPromiseUnderEveryFault` reported fewer than two leader changes. That run kept no logs. The causes below are from ten runs of its scenario, on the same 16 CPUs.

| Cause | Evidence | Fix |
|---|---|---|
| `ReplicaSampler` gave each request 500 ms, including the baseline's, while every process was cold. Whatever a replica did before its first answer was not counted | The two runs whose baseline took over 2 s reported 5 of 6 and 3 of 5 logged leaderships, and 0 of 1 evictions | The baseline precedes the load, a request has 30 s, and each replica has its own thread |
| [Pinning](../cpu-pinning.md#a-whole-cluster-on-16-cpus) left three CPUs for the compilers, handshakes and timers of nine processes | A partitioned replica took over 3 s to rejoin, so the next fault, a pause of 1 s, found no majority to elect | No pinning below 24 CPUs |
| The test required actions that its faults do not | A killed ingress is not evicted if its gateways move. An election timeout can grow to 750 ms, without the replica's own stalls. The last election follows the load | `countsLeaderChangesAndEvictions` has the same two assertions, under faults of 4 s and the loss of both ingresses |

The test also accepted a run that broke a promise which depends on the host's speed, but not the milder void run. It now expects the exit status that the report gives for either.

Afterwards, eight runs of the unchanged scenario reported every logged leadership of the load, 3 to 5, and both evictions. Six runs of the new one each reported two of each.

**Tests.** `ReplicaSamplerTest.countsEveryLeadershipOfReplicaThatRepliesSlowly` failed first. `CpuPlannerTest.pinsLocalClusterOnlyIfFourCpusStayShared` covers the new threshold.
