# The first runs on many machines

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

## Not done

- Relay workers on one host each fetch their own copy of the feed. Sharing one would allow more workers
  on an edge without more flows, which here decided between spread and rate.
- Replay does not prefetch or use several replicas at once, so it is limited to one flow.
- Replay has no lower priority than replication on a replica's link.
- One run flagged 49 good clocks, and others up to 8. Simulated clocks follow a true time that is
  itself steered across the network, so we do not know whether the service or the harness was wrong.
- The fix to the drain has no automated test, which would have to last over 20 s.
- The fairness gain was 0.00 to 0.07 in every run. We did not investigate whether anything can be
  learned across paths of 1 to 3 ms with this much jitter.
