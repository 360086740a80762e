# Checking every order without disturbing the run

## Problem

The checker must read every order of a run, up to 1.2 billion, and every delivery. Its memory must
not grow with participants x orders, and the timed threads must not wait for it.

## Design

- A timed thread only copies primitive values into an off-heap queue of recycled chunks.
- Each participant reports a checksum per batch; one copy of the feed is read order by order.
- The feed has no gateway sequence numbers. A record is matched by regenerating the payload of its
  gateway's next order, so the join does not wait for acknowledgements, which a cut-off gateway gets
  seconds later. Payloads under six bytes are not unique, and do wait.
- `true_time` needs one comparison with a running maximum; pairs are counted only after a hit.
- `probability` covers all pairs under a model. One exact evaluation per pair of gateways at a gap of
  zero shows that only inverted pairs can violate it, and an insertion sort yields exactly those.

A separate script recomputed accuracy and the win ratios from one run's `sample.csv` and got the same
digits. Raw and reference accuracy differed in the sixth decimal, because the checker gives a tie half
a point.

## A biased sample

Calibration first drew partners for each order from a budget that grew with the time since the order
before it. Close pairs were then drawn too rarely: the bin around 0.45 held 1,088 pairs and the bin
around 0.15 held 15,186, where uniform gaps give a ratio near 0.6. Pairs are now drawn with a random
stride over all pairs, and a test checks that ratio.

## Cost

The guess was 60 to 80 ns an order for the join. `CheckerBenchmark` (in the test sources) measured 200
to 450. The profile is flat, and the machine matters more than the code: a dependent load over 1 MB
took 8 ns on a quiet machine and 169 ns on a busy one. Three alternating runs each, 600 gateways:

| Change | Join before, ns an order | After |
|---|---|---|
| Aligned rings that shrink, and half the calibration pairs (2M/s) | 212 to 233 | 185 to 250 |
| A pass that prefetches each batch's orders (2M/s); removed | 185 to 250 | 223 to 419 |
| Pooled pages instead of rings, larger queues, events read 20 ms ahead of the feed (6M/s) | 240 to 379 | 372 to 505 |
| The same, but events read only as far as each batch needs (6M/s) | 353 to 418 | 406 to 426 |

None of these is a gain in that benchmark, whose producer always outruns the checker and so measures
the reading of a backlog of hundreds of megabytes. The pooled pages stay because memory returns to the
pool after an outage, and nothing is copied to grow.

The probability thread takes 80 to 120 ns an order at 2M/s when every entry changes four times a
second, and 300 ns with 2,000 gateways.

## Limit

The join is one thread. In `peak.toml` on a busy 32-vCPU machine it took 94% and 97% of a core with the
last two versions, so it sustains little more than 2 million orders a second there, and 2.4 to 5
million in the benchmark above. Beyond that the queues absorb about 45 million orders, and then the
load threads block. Going further needs the ledgers sharded by gateway thread, with a merge for the
checks that need sequence order.
