# Keeping the queue short while load is shed

## Problem

A refusal is logged and follows its gateway's earlier orders, so it waits for the whole backlog. At four times the capacity it must arrive within 500 ms, light senders must be
spared, and goodput must stay at 90%. [The earlier rule](overload.md) missed the first two. Its admitted rate was the resolved rate × 250 ms / delay, which also falls
to a floor whenever a delay above 250 ms is not a queue.

## Options

| Option | Result |
|---|---|
| The ingress refuses at once, without the log | Not built: a resend after a failover could be accepted, so an order would have two outcomes |
| The leader computes one limit for all workers | Not built: it sees neither the demand nor the queue on a link |
| Infer the delay without a queue from the response to shedding | Not built: a worker cannot tell it from another worker's queue, so the targets would escalate |
| **Each worker controls its queue's length, and the leader reports the delay that is no queue** | Below |

## Steps

In [the CPU simulation](overload-simulation.md), with a capacity of about 380,000 orders a second. Six of 30 gateways offer 1.8 million for 4 s. One seed for each row, and each includes the earlier rows.

| Step | Slowest outcome | Light senders' refusals, of 16,000 | Goodput |
|---|---|---|---|
| Before | 940 ms | 1,425 | 368,000 |
| Target of 120 ms; the burst allowance expires; each gateway's demand is averaged over 50 ms | 689 ms | 741 | 374,000 |
| A linear correction, and no end of the overload while the limit binds | 308 ms | 435 | 381,000 |
| Spare a gateway below half of the mean backlog | 325 ms | 2 | 374,000 |
| Below three quarters | 325 ms | 0 | 378,000 |
| Final, seeds 0 and 3 | 287, 438 ms | 0, 0 | 377,000, 371,000 |

With disks that take 150 ms for a write:

| Delay without a queue | Slowest outcome | Light senders' refusals | Goodput |
|---|---|---|---|
| Before | 1,791 ms | 1,998 | 398,000 |
| The wait for slots, and a minimum of the remaining age | 947 ms | 1,203 | **167,000** |
| The wait for slots, and the leader's median commit time | **2,281 ms** | 0 | 352,000 |
| And an overload outlasts its limit by 500 ms | 1,007 ms | 0 | 396,000 |

## On processes

4 CPUs of a busy host. Each of two ingresses was throttled to 3 MB/s toward the replicas, about 6,000 orders a second together. 40 gateways with a Zipf exponent of 1.5 offered 24,000 for 8 s.
A temporary patch of the checker timed the refusals. An ingress was drained in both earlier runs and in one of three later ones, so the rows are not alike.

| Run | Acknowledged in each second | Refusals: p50, p99, maximum | Gateways with a refusal |
|---|---|---|---|
| Before, with a drain | 326 to 15,422 | Not timed | |
| Before, with a drain | 615 to 16,658 | 2,690, 4,511, 4,690 ms | 40 |
| After | 4,937 to 6,589 | Not timed | |
| After, with a drain | 749 to 7,261 | Not timed | |
| After | 5,236 to 5,980 | 297, 460, 506 ms | 30; the last ten of them had 1 to 70 each |

A surge without a throttle saturated the load generator first, and measured nothing.

## A surge after a load near the capacity

The slowest outcome then took 496 to 618 ms in nine seeds, against under 300 ms without that load. The peak rate is the true capacity there, so the full 250 ms of queue built up before shedding began.

| Option | Result |
|---|---|
| Start every overload at a shorter queue | Not built: after an ingress fails, the survivor's doubled rate and the resends would be shed |
| **Start at 120 ms if the demand, without resent orders, is three times the peak rate** | 345 to 453 ms in eight seeds, with and without a pause of 1 s before the surge |

The test is `ExcessLoadTest.excessLoadAfterLoadNearCapacityIsRefusedQuickly`. Its earlier load is just below the capacity, whereas that of the first figures was just above.

## Wrong guesses

- A shorter target alone was expected to suffice. One burst of outcomes ended the overload, and the next start needed a new excess above a peak that the burst had raised.
- Light senders were refused at the start of a surge, not in its steady state: the resolved rate is then still the earlier load, a sixth of the capacity.
- The minimum age of the backlog is no base delay. Under group commit it is near 0 after every write.
- Subtracting the links' round trip from the wait for other workers changed nothing beyond the seeds' variation.
- Load was not counted while nothing committed. When a drain moved every heavy sender to a worker that had just stopped shedding, it queued 160 MB. Load now counts for 3 s after an overload.

## What remains

- When all 30 gateways are equally heavy, one of two seeds took 529 ms at the start of the surge.
- A gateway that offers more than its worker can read waits in its own buffer. At 800,000 orders a second on a saturated worker, its refusals took 1.4 s.
- Workers tend toward equal shares, so the limit of a gateway depends on its worker's other gateways.
- A loss of capacity at a steady load counted as a fault for about 3 s, [until the start was redesigned](overload-capacity.md).
- With slow commits, [a steady admitted rate needs a longer queue](bugs/admitted-rate-oscillates.md).
