# The full job

## Question

One machine shows that edges forward stripes correctly, but only for a few edges at a low rate: 77 edges at 73 MB/s need about 600 cores.
So: **do 77 forwarding edges deliver 2 million orders a second to 1,000 participants, with no needless action, and where is the bottleneck if not?**
The prototype's last host had a p99 of 123 ms with 13 participants on each edge, so the first cluster has that density: 91 hosts, of which 14 carry the order path.

## First runs

Commit 98067c8d on 91 virtual hosts of 8 cores, with `spread_target=20ms` and a retention of 2 GiB. Each run had 20 measured seconds and no fault, so they are **reduced**.
Traffic went through tunnels that use the hosts' cores. Participants shared their edge's host, and still shared their digests and decryption.

| Replicas | Acknowledged | Latency p50 | Automatic actions | Slowest stage |
|---|---|---|---|---|
| On the first hosts | 68% | 1.5 s | 1 leader change | The commit, at 89 to 279 ms, and the window behind it |
| On three hosts with about 230 MB/s between them | 95% | 15 s | 5 drains, 417 disconnects | One edge with 51% of steal time; the commit, at 178 ms |

Nothing was lost, moved or duplicated. True time was known only to 26 and 38 ms, so the promises about time were not judged.

- **The tree holds.** In the first run every edge's median lag was within about 20 ms of the others'. The leader's host sent 129 to 143 bytes an order.
- **The leader's link is the limit.** Its followers received 58 to 74 MB/s, although an idle flow carried three times that. In a third, interrupted run, the leader's `time` thread took 37% of a core:
  85 links at 200 probes a second each way are 34,000 small messages a second. A replica now probes each of many relays only every 20 ms.
- **A drain made a slow host fatal.** Its 13 participants moved to other edges, so it received several copies of the feed and fell 15 s behind. Participants on an edge's own host now stay.
- That third run set `cubic` instead of `bbr`, and its backlog grew as well. Single flows differed little between the two.

## Second question

**Do fewer probes, participants that stay and session tags let the same 91 hosts' roles hold the rate?** Only separate hosts have the tunnels' cost for each message.

One reduced run of commit a05f6dc1, as above, on 91 new hosts in no chosen order. Each participant did its own work. The three changes were not measured apart, and the hosts differ from the first runs'.

| | |
|---|---|
| Acknowledged | 98.9%; p50 102 ms, p99 230 ms. Most refusals were `WINDOW_CLOSED` |
| Window; commit, p50 / p99 | 47 / 139 ms; 10 / 60 ms |
| Median lag of an edge's participants | 125 ms on the median host, and under 270 ms on 64 of 77. Six hosts lagged by 9 to 16 s |
| Latency at the last participant, p50 | 19.5 s |
| Automatic actions | No drain or leader change; 21 tree changes and 272 disconnects |
| Bytes for each order: feed, log, sent by the leader | 36.4, 38.2, 133 |

Nothing was lost, moved or duplicated, and the promises about time were not judged.

- **The order path nearly holds the rate, and the slowest edges do not.** Twelve of the 13 hosts with a median lag above 0.5 s had 28 to 60% of steal time; the other had 6%, and is unexplained.
- Next: steal time may come from the edges' polling threads as well as their traffic, so compare blocking ones. Whether tags were in use was not checked. The prototype has not run on the same hosts,
  because it was started with an older JDK.

## Third question

**Where does the time go at full size, and does polling cause the slow edges' steal time?** An edge's host polls on up to seven of its eight cores. Only separate hosts have the tunnels and the hypervisor's limits,
and only all 77 edges have the tree's depth. Half of the edges block instead of polling in one run, and the halves swap in the next. The prototype runs on the same hosts, as the limit.

[The time budget](time-budget.md) has the first run, on hosts of which the 14 fastest carried the order path. It acknowledged 99.9999%, with 12 tree changes and no disconnect.

- **Blocking did not lower the steal time.** The odd hosts lost 1.8 cores when blocking and 2.2 when polling, and the even ones 1.4 and 1.2. The first run alone suggested that blocking is worse, but its hosts were the slower half.
- **The second run collapsed.** It also had a spool of 512 MiB. All edges lacked the same batches, fetched them from the replicas and fell behind together. Beyond the spool, 1,000 readers shared three replicas, and were
  still not live 45 s after the load. See [catch-up](catch-up.md).

## Fourth question

**What delays the leader: its tunnel, TCP's congestion control, or a thread?** And what does each change save on an edge? The leader's load does not depend on the audience,
so 25 hosts answer it: the 14 of the order path, and 11 edges with 13 participants each.

Five runs in 10 minutes, on the same hosts in no chosen order:

| Idle threads; congestion control | Leader's steal time | Acknowledged | Window p50 / p99, ms | Latency p50 at 90% of the participants; at the last |
|---|---|---|---|---|
| Poll; BBR | 8% | 99.7% | 50 / 184 | 123 ms; 8.0 s, on a host with 53% of steal time |
| Poll; CUBIC | 12% | 99.3% | 79 / 250 | 132 ms; 146 ms |
| Block; CUBIC | 2% | 92.7% | 99 / 283 | 4.0 s; 6.0 s |
| Poll; CUBIC | 42% | 64.8% | 570 / 986 | 0.9 s; 2.2 s |
| Block; CUBIC | 27% | 54.1% | 2,147 / 4,698 | 4.3 s; 4.3 s |

- **The sequencer thread is the leader's limit, and not its link,** as the first runs had concluded. In the last two runs its sockets held 1.6 and 3.8 MB of unread fragments, while the host sent half as much as in the others.
  Followers that emit stripes were therefore not built.
- The hosts' steal time changed more from minute to minute than any setting did, so neither blocking nor CUBIC is shown to help, and both defaults stay. In the third run, an ingress and a gateway host lost 60%.

## Fifth question

**Does the market recover from a killed leader, ingress and forwarding edge between separate hosts, at the full rate?** On one machine, edges cannot forward this rate. The same 25 roles answer it, before a run at full size.
The same hosts then give one edge's capacity for participants on other hosts.

One run of `full-scale-faults.toml` with 143 participants, on commit ce2850f7, on the 25 best of 28 hosts. They lacked AVX-512 IFMA, so every participant computed SHA-256.
It acknowledged 99.79%; the rest was refused as late, mostly in four seconds that had no fault. Latency was 168 / 404 ms at the last participant, and 100 / 267 ms at 90%.

| Killed | Outage | Participants |
|---|---|---|
| The leader | 254 ms | All stayed live, at most 413 ms behind |
| An ingress | 217 ms | All stayed live |
| A forwarding edge | None | The other edges' stayed live. **Its own 13 fell 11 s behind, and were not live for 27 s** |

Those 13 share the dead edge's host, so they took 13 copies of the feed through one downlink, which gave 443 of the 950 MB/s that they needed. The edge was ready again after 13 s, and the leader had drained it during its warm-up.

Two edges then served five participants each, on ten other hosts, for 12 s. The edge with 6% of steal time sent 392 MB/s, and its participants were 0.1 s behind at the median and 1 s at worst. The one with 34% sent 230 MB/s,
and its participants fell 3 to 5 s behind. The script ended that run before all recordings had arrived, so the promises were not checked.

## Sixth question

**Does the whole job hold, unreduced and with its faults, on 100 hosts?** That takes three runs of `full-scale.toml`, one of `full-scale-faults.toml`, a profiled run and the prototype.
A short CPU test predicted the hosts that later fell behind, so the worst of 118 are given back first.

Commit 2092dd53 ran them in 18 minutes; [the manual](../docs/reference/performance.md#between-machines) has the figures. That commit had two small changes of the ingress that were reverted afterwards, because they were not timed.
Steal time rose during the runs, so the screening held only for the first.

- **The answer is no.** The reduced run acknowledged 99.999%, and 85 of 86 edges stayed within 1 s. In the first unreduced run, the five edges that fell further behind had 34 to 60% of steal time.
- **A slow leader is the worst case.** In two runs its host lost 25 to 55% for some seconds, and [the goodput fell far below its capacity](bugs/slow-leader-loses-goodput.md).
- **The restarted edge's participants** were live 14 s after the kill, from 27 s before they returned at once. These hosts were faster too.
- The gain over raw stamps was 0, because the tunnels' uneven delays exceed the clocks' errors. One run flagged 16 good clocks during a stall.

55 hosts and 2,000 participants were not tried, since 100 hosts do not hold.

## Seventh question

**After the bug fixes of 0.5.0, where does the time go at full size, which thread of a slow edge is saturated, and can true time be known to 2 ms?** One machine has neither the tunnels, nor steal time,
nor congested paths between clocks. One reduced, profiled run on 100 hosts answers it, after ten of them have checked the scripts.

[The third table](time-budget.md#third-table) has the result. The clients' hosts knew true time to 0.7 to 1.3 ms, and the three slowest to 1.7 to 2.6 ms.

## Eighth question

**Do the edges' and the leader's changes hold the rate, if the hosts are ranked under traffic?** Both followers lost a quarter of their CPU time, which a test of the CPU alone had not predicted. One reduced, profiled run on 100 hosts
shows what is left, while there is time to change it. Three runs of `full-scale.toml` and one of `full-scale-faults.toml` then judge the final build.

[The fourth and fifth tables](time-budget.md#fourth-table) and [the manual](../docs/reference/performance.md#between-machines) have the results. All clusters of these two questions took about 400 core-hours.

- **The order path now holds in three runs of four,** at 99.995% or more. The other refused 0.06% as `OVERLOADED`, all within the 15 s in which ten readers were slow; that was not traced. Three runs also shed 0.1 to 1.2% of the warm-up, at the cold start.
- **The hosts decide much.** The ranking was 8 s of 100 MB/s to and from each host, beside four busy threads. The replicas were the three of the best nine that sent most to the others. In the reduced run before, a leader that had ranked among the best still lost 19%.
  So the difference from 0.4.0's runs is not the changes' gain alone.
- **The promises about release were judged for the first time:** no early release, and no unmarked late batch. True time was known to 0.5 to 1.2 ms on each host. The checker adds the worst host's bound and that of market time, 1.4 ms, so its comparisons are widened by 2.3 to 2.5 ms,
  against a target of 2. Market time is read through the admin protocol.
- **The spread target of 20 ms is missed** for 78 to 100% of the batches. Two runs failed for it, and in the others stalls explained nearly every miss.
- One ingress sent no fragment for 125 ms in the second run, and the leader moved its 120 gateways. Two runs flagged two and three good clocks, in a warm-up, a fault or a stall.

## In virtual time

The missed targets have no expected-failure test, because the simulation shows them only where its host does. `FeedCapacityTest.keepsEdgeLiveWithNearlyHalfOfCpuTimeStolen` runs six forwarding edges, of which one has three workers and
14 participants on 8 cores, at 73 MB/s. A byte costs what [the profile of these hosts](edge-cost.md#the-limit) gives: 1.37 ns in a participant, 0.74 in a worker and 3 in the tree thread. The tunnel and the rest take 1.4 cores.
Steal time stops the whole host for up to 20 ms at a time. These runs of 5 s are from the test's first version, with one seed, and three for the last row.

| Steal time | Cores that remain; that are used | Spread p50 / p99, ms |
|---|---|---|
| 26% | 4.5; 2.6 | 0.1 / 18 |
| 36% | 3.7; 2.6 | 3.2 / 18 |
| 43% | 3.2; 2.6 | 6.2 / 19 |
| 47% | 2.8; 2.6 | 8 / 24 to 32 |

- **The edge stays live at 91% of its remaining capacity.** From 50% of steal time on, the host has less than the 2.6 cores, and no logic could keep up. The real edges fell behind from 43%, so the model is slightly optimistic, or lacks a cause.
- **The spread follows the length of the stalls,** which is the test's own constant. The promise assumes hosts with spare capacity.
- **More workers were worse.** With 7 and 14 of them, at 47%, the spread's p50 was 0.2 and 0.4 s. The likely cause is that busy threads share the cores equally, which leaves the tree thread too little. That was not traced, or tried on real hosts.
