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

## The limit of one thread

The join is one thread. In `peak.toml` on a busy 32-vCPU machine it took 94% and 97% of a core with the
last two versions, so it sustains little more than 2 million orders a second there, and 2.4 to 5
million in the benchmark above. Beyond that the queues absorb about 45 million orders, and then the
load threads block. Going further needs the ledgers sharded by gateway thread, with a merge for the
checks that need sequence order.

## Shards

At 5 million orders a second offered, the join thread was saturated while the service acknowledged 2.1
million. Matching a record with its ledger entry alone took 120 ns. The join now runs on several threads,
by gateway; four in the runs of this table. The feed thread collects delivered batches into a window, the shards join it, and meanwhile
the feed thread runs the checks that need the total order on the previous window. No check changed.

The figures are CPU time from `perf`, in `high-rate.toml` on 32 virtual cores, one run each. Sampling
itself slows this machine by up to a third, and the runs differ in their backlog.

| Version | Acknowledged, M/s | Shards, ns an order | Feed thread, ns an order |
|---|---|---|---|
| Shards read and write shared arrays at random; any pool thread takes any shard | about 3.2 | 760 | 240 |
| One thread a shard, which copies its part of the window in and out | about 2.6 | 670 | 250 |
| Windows of 8,192 orders instead of 32,768, and a prefetching pass | 3.8 | 530 | 200 |

**Wrong guess.** Four threads were expected to share the 290 to 450 ns of one. The total doubled instead. On this
machine a dependent load takes 8 to 25 ns over 512 KB, 100 to 150 ns over 4 MB and about 210 ns over
32 MB, so nothing survives in a shared cache, and a random read of what another thread wrote costs as
much as the rest of the join. Hence only sequential streams cross threads. Aligning all objects to 64
bytes, against false sharing, was in the last run too; it showed nothing certain and was dropped.

Calibration evaluates a fixed 250,000 pairs a second, which took 0.2 to 0.5 cores of the feed thread, so
it moved to the background.

With four shards, the busiest had a third of the orders. At 5 million a second the checker fell behind in
both of two runs, until a full queue blocked a gateway thread for 4 to 6 s. Six shards, balanced by Zipf's
law, with queues twice as long, followed that rate in the next run. The benchmark leaves the checker up
to four further cores above the peak rate: with 15 threads of order entry instead of 10, commit p99 was
11 ms instead of 4.7 (one run each).

## Six bugs that passed

`bench` and `acceptance run` exited with 0 on each of these.

| Planted bug | Why it passed | Now |
|---|---|---|
| Acknowledge without a majority | A partition held bytes and delivered them later | A partition drops them. The simulation compares each acknowledgement with the commits |
| Accept an order after its window, with a wider bound | Any declared bound satisfied the true-time check | `late_accepted` and `declared_bound` |
| Replay a batch before its release | No client asked early | A probe subscribes within three batches of the last key |
| Send keys early and claim a clock bound of 1 s | Any clock bound was accepted | It counts for a quarter of `spread_target` |
| Never replay | Only healthy participants had to reach the end | All do |
| No fsync | A kill keeps the page cache | The simulated disk drops unsynced writes |

Each of the first four trusted a figure that the service supplies, or never gave the bug an input.

**Promise 4 from outside.** A client cannot see a window close. It can see that an order follows one that is much later
in true time. The service refuses any clock that is off by more than `max_window`, so that plus the reported bound and the
penalty limits a correct displacement, whatever the order's declared bound. An order that is late by less is missed,
unless it is typical of its gateway.

A limit on every single declared bound was rejected after reading the ingress: a handover adds its whole wait of up to
800 ms, also for a healthy gateway that moves, and so does a wide causal bracket in a session's first second. The limit
therefore applies to the majority of a gateway's orders.

**Two wrong assumptions.** A run with `separate_clocks`, paths of up to 4 ms and one-way delays of 20 ms gave 14,496
`early_release`, 1,861 `late_accepted` and 3 `declared_bound`. The checker took market time for true time, and `max_window` for
the largest error of a correction. Deliveries preceded their release time by several milliseconds of true time from the first batch on, and
half of a round trip is an error that no probe shows. The benchmark now reads market time from the replicas, and both limits
grow with the injected delays. On a real network with such delays they can still report a correct service.

**Planting without a switch.** Decorators around the log and the disk reach two of the bugs. The other four are single
conditions inside the ingress and the relay, so `PlantedBugTest` rewrites those classes with the JDK's class-file API and puts
them first on the class path. It fails if the method is gone. By default a relay holds a key for under 1 ms, which a busy test
machine would hide, so its scenario uses `spread_target` = 100 ms and distant participants. Without the bugs that scenario
has no violation.

**Orders that reach a fault window.** An order was left out if any part of its wait overlapped a window, so a 2 s stall
before a fault vanished. Counting such an order whole would charge the fault's outage to the few milliseconds of orders in
flight, and set `max` and `p999` of every run with faults. It now counts with the part of its wait outside the windows, and as
infinite if it is refused.

## One checker

The system simulation had a third checker. Moving the simulation above the tools would have made every change to the server wait for
them to compile. The checker became a module that depends only on the protocol instead. The simulation keeps the comparisons with the log's
commits, which no client can make, and replays its events into the checker at the end of each seed. It gained the exact
checks of ordering, bounds and late marks; its 300 seeds passed them at once.

## Exemptions and loose bounds

The `true_time` check once exempted a clock from an undeclared event until its flag, and a backdater for good. That hid the
failure that mattered most: in `sweep --case drift-own-queue`, 95,968 orders of three markets were outside their bounds, and no run
could report it. Only orders stamped during a `backdate` event are exempt now. The system simulation's second check, for repaired
clocks, became redundant.

A bound used to be loose above twice the report plus the round trip and 1 ms, or `max_window` without a report. It is now loose 25% above the narrowest
bound that covers the causal bracket and the report. The checker knows the injected delays but not the hosts' own, for which
it allows 0.8 ms, so the check finds a bound that is wrong by a millisecond and not one that is wrong by 100 µs.
