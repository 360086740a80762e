# The first runs on many machines

The runs before [the striped tree](#the-striped-tree-on-40-to-50-hosts) used hedging and a replay cache, which
[stripes](stripes.md) and [the spool](spool.md) have since replaced.

## Problem

`full-scale.toml` needs about 90 GB/s to participants. Until these runs, every node had shared one
kernel, where market time is exact and a packet costs microseconds. The hosts are those of
`docs/multi-host.md`. Every figure is from a single run, on hardware whose other tenants changed
from minute to minute.

We expected bugs in market time and in timeouts. None broke a promise: `smoke.toml` passed on
eleven hosts at the first attempt, with a latency of 11 ms at p50 and 23 ms at p99.

## Looking for the rate that holds

600 gateways and 100 participants, at 2 million orders a second unless noted.

| Change | Result | Cause |
|---|---|---|
| Defaults; 4 gateway and 4 ingress hosts | Under 10% acknowledged; gateways kept reconnecting | A distant gateway halves its frame interval, so 150 gateways asked for 300,000 packets a second. The tunnel's thread was saturated and dropped 19% of one host's packets |
| `frame_interval` 4 ms, `slot` 1 ms | About 1.2M/s at first, then half of that, with stalls of seconds | Replicas on a link of 61 MB/s, and the disk below |
| Replicas and relays on fast links, 5 ms, no hedging | 9.1M of 20M orders acknowledged | The data disk wrote 170 to 280 MB/s. Snapshots were then also flushed every 8 KiB, so the disk's share in this is not isolated |
| The same on a disk of 470 to 720 MB/s | 1.99M/s sequenced, but 3 of 5 edges lost the feed | They received 535 to 1,183 of 1,351 MB from their root |
| **500,000 orders a second, hedged** | Held, also with 1,000 participants | |
| Last: 2 million again, with the replay fixes and three roots of two edges each | 1.03M/s sequenced, the rest refused as overloaded; 4 of 6 edges lost the feed | Not isolated. Commit took 26 ms instead of 9; the third root and the faster replay both add traffic at the replicas |
| The same hosts at 1 million, hedged | Held, with 0.26% refused | |

A wrong guess was that BBR's pacing limited the flows. One pair carried 62 MB/s with BBR and 60 with
CUBIC. The hosts form two groups, with mostly 110 to 270 MB/s inside a group and 35 to 90 between
them. So the roots are listed alternately from both, and each hedged edge has one near parent.

The ingress stretches the frame interval when its worker is busy, but cannot see a saturated path. An
operator must set the interval for such a network.

## The harness reported lost orders

The third run above reported 12.9 million `lost` orders. A load process gave up draining after 20 s
without progress, but counted only its own clients. A process that hosted only a replica therefore
stopped it, while participants were still replaying. Progress is now summed by the coordinator. The
next run drained for 200 s and lost nothing.

## Replay ran at 5 MB/s

With 1,000 participants, ten slow readers on ten relays each replayed 5 to 6 MB/s, a quarter of the
feed, while the replicas' replay threads were a third busy. A replica's sessions shared one cursor
into the log. With two readers, each turn of 256 KiB began with a binary search of about 20 direct
reads. The archive now remembers the successor of every recently read batch.

The first suspect had been the relay's cache. A lookup whose batch had arrived still waited for its
turn, behind fetches that could evict it, so readers that lost the same batches drifted apart and each
needed its own fetches. A lookup now completes when its batch arrives, and every second fetch goes to
the reader that is furthest behind. Always preferring that reader was rejected: one firm reading old
history would starve the others.

| 1,000 participants, 500,000 orders a second | Before | Both changes |
|---|---|---|
| Catch-up of ten slow readers | 71 s | 13.6 s |
| Refused as overloaded | 549,771 | 6,369 |
| Latency p50, ms | 40 | 103 |
| Spread p50 / p99, ms | 2.4 / 77 | 46 / 257 |
| Steal time of the worst edge host | 4% | 49% |

Each relay had about one reader here, so the gain is probably the archive's; the relay's change was
not measured alone. Both catch-ups ended after the load. We first blamed the worse spread on the slow
host, since spread and latency are maxima over all participants. But a third run without the worst
hosts, with 56 participants on each edge, had a spread of 12 / 495 ms (catch-up 15.3 s), and its tail
came before any slow reader. That tail is unexplained. The second and third runs also contain other
changes of that hour, so a regression is not ruled out.

## Good clocks were flagged

One run flagged 49 good clocks, and others up to 8. Its probes were not kept, so we recorded every
probe of three small runs. None raised a flag, but they showed that both sides' clocks moved.

| Clock | Movement seen | Change |
|---|---|---|
| The harness's true time on a gateway host, which every simulated clock there follows | Under congestion, one host's apparent offset went from +1.7 to -1.8 ms, and up to 1.6 ms from the other hosts'. It was fitted to the fastest whole exchange of each half second, against a reference that was itself being steered | The widest band between each direction's fastest messages, over two minutes, against the coordinator's oscillator |
| An ingress's market time | Up to 0.5 ms in 2 s, within its bound of 0.4 to 3.4 ms | Half of that bound beyond 100 µs is allowed for before a shift is followed or flagged |

After the first change, four checked runs of 600 gateways had 0, 0, 0 and 2 flags, and the last another 4
in warm-up; those that we read in the logs lasted a second. After both, three runs had none. That is
few runs for a rare event, and that the 49 had these causes is an inference. Raising the threshold by
the whole bound was rejected: on a good network it would put detection beyond 150 µs.

## Deliveries were marked late

The acceptance check saw 88 to 99.7% of deliveries marked late across hosts. Its recorder runs all
gateways and nine participants on one host, so we added remote participants to the layout and sampled
each term of the mark; `docs/multi-host.md` of commit e8c3041 has the table. The relay was rarely late. The link was:
nine feeds and all frames share it, and 100 gateways at the default 1 ms saturated the tunnel, after
which most orders were refused too. That was before the ingress lengthened the interval under
congestion, and we have not repeated it. The mark was left as it is. Judging by the middle of the
bracket would have cut 48% to 20%, but would mark a late delivery on time on any uneven path.

## The second attempt at the full rate

Socket buffers and congestion control were wrong guesses again. With replicas and relays chosen from a
matrix of all pairs, 2 million a second reached 100 participants with 0.77% refused. For 1,000 the edges
had to span both groups of hosts, so the rate had to stay under one flow between them.

| Run | Result |
|---|---|
| 1 million, 300 participants | Latency 43 / 293 ms, spread 7.5 / 253 ms. The batch interval sat near its 10 ms limit, because the cost that it follows grows with the batch |
| The same with `max_batch_interval = "2ms"` | The release stage fell from 10.4 to 6.7 ms at p50, but the slowest edge host could not keep up: spread 60 / 797 ms |
| 1 million, 1,000 participants | 967 were live at 34 s. One edge host had 50% steal time; stopped unchecked |
| Again | 21% refused, with 25 and 34% steal time on two replicas |
| Again, on other replicas | A root had 42% steal time and half of the tree fell into replay; about 19% refused from then on; stopped unchecked |
| 600,000, with 32 entries in flight | Nothing refused after warm-up. Half of the tree fell behind after the leader kill |

The second and third runs with 1,000 also had a new frame pacer, so its share in their refusals is not
isolated. With 50 hosts, at least one had over 30% steal time in every run, and spread is a maximum
over all of them.

## The striped tree on 40 to 50 hosts

Two loads, with `spread_target = "20ms"`: 2 million orders a second to 150 participants, and 500,000 to 1,000. Each row
is one build, and later builds also had unrelated changes, so no gain is isolated unless the row says so.

| Load | Result | Cause | Change |
|---|---|---|---|
| 2 million | 44% acknowledged | In a backlog the leader reads 3 ms ahead, so a batch covered 3.5 ms. Eight of those in a commit of 19 ms fell short of real time | 64 entries in flight |
| 2 million | 13 attempts to change the leader in 15 s; stopped | The leader's own traffic lengthened its round trips | See `leader-health.md` |
| 2 million | 31% acknowledged; commit 143 ms | The leader's host sent at most 201 MB/s in a plain TCP test, and 330 are needed | The fastest senders became the replicas |
| 2 million | The ten edges under one group of parents fell behind for good | Presumably dropped stripes; gaps were fetched one at a time | Stripe backlog and parallel fetches |
| 2 million | 97.7% acknowledged, and 45,447 orders placed after their window | Two ingresses were excluded for ordinary lag; handovers timed out and the leader changed | The tolerance follows the commit time |
| 500,000 | In three runs, 1, 7 and 26 of 29 edge hosts fell seconds behind, and stayed there | A brief lag excluded an edge. Its participants moved to remote edges, which filled their host's link and slowed those edges too | A client undoes a move that makes its lag grow by 400 ms |
| 500,000 | Largest lag 5.4, 7.3 and 5.6 s, on a few hosts | The attempt itself costs seconds | The window for excluding an edge is 250 spread targets |
| 2 million | 94.5, 99.8 and 87.4% acknowledged | Single gateway hosts' datagram paths; in the third run a needless change of leader | The leader's tolerance is at least 2.5 spread targets |
| 500,000 | Largest lag 0.12, 0.27 and 0.15 s, but only 99.93, 98.96 and 99.14% acknowledged | Datagram frames every 2.5 ms | |
| The same build, with `max_frames_per_second = 15000` alone | 99.995, 99.9998 and 100% | | Frames use TLS by default, and the interval lengthens sooner |
| Both, with those defaults | Commit `12038c3`: 99.9999, 99.9998 and 99.84% acknowledged at 500,000, with p99 173, 103 and 184 ms; 99.89, 99.9998 and 99.79% at 2 million, with p99 2.5, 1.0 and 0.4 s | | |

Three mechanisms that remove a slow node each made a run without any fault fail. All three had tolerances from one
machine. A move is free there, and here it costs more than the lag that it avoids.

**Not done.** The leader sends 3.25 copies of the feed, which half of these hosts cannot. A host sent 113 to 836 MB/s,
with a median of 340, and that changed within minutes. Letting the followers emit the stripes would lower the need to
about 210 MB/s.

## With datagram frames by default

The same two loads, for 20 s each. [The performance page](../docs/reference/performance.md#between-machines) has the runs with the
present defaults.

| Load | Change | Result |
|---|---|---|
| 2 million | `max_shared_stall` of 50 ms | 99.59% acknowledged; latency 352 / 728 ms |
| 2 million | The same over TLS alone | 99.91%; 361 / 1,493 ms |
| 2 million | **`max_shared_stall` of 120 ms** | 99.97, 100 and 76.1%. The third run shed a backlog of 3.6 s in the window stage, with up to 27% steal time; it was not profiled |
| 500,000, with slow nodes | | A throttled ingress was never excluded, and 923,000 orders were refused as `OVERLOADED`. `IngressHealthTest` now has the case |
| The same | That fix | 99.991%. The slow relay's participants moved only after 6 s |
| 200,000 to 150 | The window for excluding an edge is 115 spread targets instead of 250 | They moved after about 3.3 s. The runs with 1,000 participants were not repeated with it, so needless moves there are not ruled out |
