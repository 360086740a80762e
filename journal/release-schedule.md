# Release time, send order and batch interval

## Who is first

Shuffling each worker's own list is not enough. A worker with fewer participants finishes sooner, and a
firm with a connection to each of ten workers gets ten draws. Coordinating the workers would put a
round trip on the critical path. Instead the leader sends a secret seed and one window length, and
every worker computes the same offset for a firm from a hash. Independent offsets cluster, so the
window is 1.1 times the sending time. `ReleaseFairnessTest` gives one firm six connections on two
relays and another an almost empty relay, and checks the ranks with a chi-squared test.

## Keys of a deposed leader

A leader can commit a batch, pause, and choose a release time after its successor has already released
that batch by replay. A relay that missed the election would deliver it unmarked. Ignoring lower terms
does not help that relay. So a release time is at most `max_release_delay` after the proposal, the
proposal time is read before the log append, and a new leader waits that long. The price is 30 ms on
each failover, and a late mark for any batch whose commit takes longer.

## The release time fed back into itself

The release time follows the tail of each worker's delays. With 100 participants per worker, the
ciphertext needed about 1.3 ms to send, but its measured tail settled at 3.0 to 6.1 ms, and the key's
at 0.8 to 1.6 ms. Keys go first, so a late window interrupted the next batch's ciphertext and delayed
the reading of its key. That lengthened the measured delays, which kept the next window late.

| Three alternating runs, µs | Key delay | Ciphertext delay |
|---|---|---|
| Delays as measured | 933, 1553, 1257 | 2988, 4744, 4307 |
| **Less the worker's own windows** | 98, 352, 1263 | 2778, 2982, 8650 |

The third run of the new version met a stall of the host. Latency was within the noise in all three,
so this removes a feedback loop and is not a measured speed-up. The leader now adds the previous
window itself, when it overlaps. Discarding overlapped samples was rejected on paper: a high estimate
causes overlap, so it would never get a sample that lowers it.

The tail is the upper quartile of 16 block maxima of 32 samples. One stall delays many consecutive
batches, which a plain 99th percentile would pass on to the next several hundred.

On a contended host the tail itself was many milliseconds, and every batch waited for it. The estimate
is now capped at twice the median plus 200 µs. `quiet.toml` cut to 100 participants on 2 workers, on a
contended 8-core machine, three alternating runs:

| | Commit to watermark p50, ms | Latency p50, ms | Latency p99, ms | Marked late |
|---|---|---|---|---|
| Whole tail | 9.0, 8.4, 6.9 | 15.2, 13.9, 13.7 | 46, 28, 49 | 41%, 30%, 35% |
| **Capped** | 3.6, 4.5, 3.8 | 9.6, 11.8, 10.3 | 37, 49, 35 | 41%, 51%, 46% |

The cap saves 2 to 5 ms at the median, and costs late marks on such a host. The spread's p99 was 10 to
20 ms either way, so waiting had not bought a narrow spread.

The cap now follows [the lower quartile](edge-cost.md#the-wait-for-the-tree). The schedule has also changed to separate the arrival of a ciphertext from the cost of its round, and the
window lost its factor of 1.1; see [the cost of a delivery](fanout-cost.md).

## The batch interval fed back into itself

The interval was first 1.5 times the whole sending time per batch. Part of that time is per byte, and a
longer interval makes longer batches, so at peak the interval ran up to about 3 ms. Only the cost per
message falls with fewer batches. The interval is now twice the key's cost plus a ciphertext cost that
is capped at 1.25 keys. The factor went from 1.5 to 2 because at 1.5 the ciphertext's tail and the
window together exceeded the interval, so rounds kept meeting windows.
