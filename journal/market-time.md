# Market time

## Problem

Ingresses and relays need one clock that never decreases, that no single host can move, and that
survives any replica. Gateways' clocks are fitted against it over many seconds, so its rate must be
smooth too.

## Options

Only the last was built.

| Design | Objection |
|---|---|
| The leader's clock | One host moves it, and an election changes it |
| Each node slews to the median of the host clocks that it sees | Nodes disagree while they slew, and a new node cannot know a dead replica's clock |
| Each replica slews to the median of the others' market times | Every path's asymmetry becomes a rate error, and nodes on one kernel never agree exactly |
| **One reference, chosen by agreement with the median, slews to the hosts' median** | None found |

With a replica missing, the hosts' median is only known to lie in an interval. The reference moves
only if it is outside that interval, so a failure does not start a slew.

Nodes on one kernel copy the reference's mapping and have a bound of zero. A boot id alone does not
prove a shared kernel, since machines restored from one snapshot share it. Every exchange must also
be in causal order on the raw monotonic times.

In virtual time, with delays of 100 to 200 µs and oscillators up to 60 ppm apart, five nodes stay
within 50 µs of each other through the failure and return of any replica. The first run of that test
showed 58 µs. The cause was the simulation's 200 µs tick, which made rare exchanges much faster in one
direction than the rest.

## An ingress's own error

The remaining error of an ingress would move all its gateways against the others. But its gateways'
clocks are right on average, so each worker measures its error against them and shifts the prior's
centre.

| | Without | With |
|---|---|---|
| 200 simulated gateways, half on an ingress 40 µs out: advantage of that half, µs | 31.9 | 0.4 |
| Recorded probes, host load average 118: spread of the 20 busiest gateways' biases, µs | 1.34 | 0.86 |
| Recorded probes, load average 57 | 0.78 | 0.85 |

The recordings are from one kernel, where market time is exact. There the shared error is the worker's
polling delay: two workers differed by 1.9 µs. Where workers do not differ, the estimate adds a little
noise, as the last row shows.

A first version ran the leader's iterative fit on the worker's thread. It was replaced by running sums,
one step for each prior, so that the order path does constant work.

## Synchronized too early

With kernel sharing disabled, a reduced `peak.toml` on 8 cores had 8 false flags and corrections that
stayed about 180 µs wrong. A cold ingress had declared itself synchronized after 64 exchanges. Our
reading of the probes is that it then slewed off its first error, which new gateways took for their own
clocks moving. A node now waits until its fit's deviation is under 10 µs, or for 600 exchanges. And in
a market of even paths, a baseline is discarded if it alone refutes a report that the probes agree with.

## The cost of the time threads

An idle blocking thread wakes after 1 ms at first, and each probe or reply restarted that back-off. The
synchronizer now tells its event loop how long to block: 20 ms when every replica shares its kernel,
and otherwise the probe interval. The seven time threads of a local cluster on an 8-core host used 0.31
cores before (one run) and 0.14 to 0.17 after (six runs).

## Separate hosts: a delay moved market time

Between real machines, and with each node in its own time namespace, 20 ms of delay on an ingress's
links flagged all 40 good clocks, and 3 ms on a relay's put its participant first in most batches. A
node took the middle of each round trip for the offset, so half of any one-way delay became its error.

| Option | Result |
|---|---|
| Average over a mesh, alone | Not built. A delay on all of a node's links moves every path alike |
| Ignore probes with a long round trip, and hold over | Not built. At 1 ppm of rate error that is 60 µs a minute, and load lengthens round trips for hours |
| A Kalman filter with the asymmetry as a third state | Dropped on paper. Only the sum of offset and asymmetry is observable, and the constraint that separates them is an interval, not a Gaussian |
| **Advance the offset at the learned rate, and clamp it to the symmetric value ± half the excess round trip** | Built. A direction that has not changed keeps one edge of that interval tight |
| Iterative averaging with all neighbours | Not built. With a fixed reference, a bias common to all links is multiplied by the node count; without one, the common rate wanders |
| **The direct path and all paths of two links, by a winsorized mean** | Built. It is the least-squares solution of a full mesh, and has no feedback loop |

The largest movement of any node's market time, in µs, in virtual time: seven nodes, links of 100 to
120 µs, oscillators up to 60 ppm apart, one seed. The fault starts after 4 s and lasts 60 s; the last
row has links of 150 to 170 µs and lasts 10 s. The clamp gives the first six rows, and the mesh the last.

| Fault | Before | After |
|---|---|---|
| 20 ms from the reference | 10,005 | 6.9 |
| 20 ms from another node | 10,010 | 1.8 |
| 3 ms toward a node | 1,495 | 6.5 |
| 200 µs from a node | 105 | 11.5 |
| 7 ms from a replica, 1 ms toward it | 2,995 | 2.8 |
| 1 to 6 ms from a node, random | 500 | 7.9 |
| +100 and -100 µs on the link to the reference | 120 | 5.5 |

A node that *starts* behind a delay cannot know its direction. It is doubtful if its links' bounds
exceed twice its peers' by 1 ms. An absolute limit would make every node doubtful on a slow network.
Below that limit it can be up to half the delay out, which its bound covers.

Both ends of a link now send on their own timers and echo each other. That needs half the messages of
request and reply, and both directions wake a sleeping thread.

## The raw clock, and wall clocks that are wrong

`CLOCK_MONOTONIC` is slewed by the reference host's daemon, so one daemon could move market time by 8%.
Every network of a node now runs on `CLOCK_MONOTONIC_RAW`. Converting receive times instead would cost
two clock reads a frame, and a preemption between them would be an error.

A raw oscillator can be 50 ppm off, for which the proportional controller would leave 1.5 ms of offset.
So the reference takes its rate from the hosts' real-time clocks, and closes the remaining offset at
5 ppm instead of 100. A constant offset is harmless once the estimator follows any size, but a ramp of
100 µs a second is not. After a restart of all replicas, the surviving nodes' time wins over the wall
clocks; before, clocks that were 8 h ahead stepped it for good.

On a busy host, one of two starts left market time 1.4 to 3.7 ms ahead of the wall clocks, probably
because the median came from cold probes. We tried starting from the first replica's own clock whenever
the probes allow it. With 6 ms of one-way delay on that replica, the majority then ended 3 ms out, so it
was not kept. Such an offset is logged, refuses nothing, and took about ten minutes to close.

The rate is now 20 ppm, which closes 2 ms in two minutes. `marketTimeThatApproachesUtcFlagsNobody` shows that this ramp
flags nobody where a worker has two firms. A worker's only firm is flagged once the ramp has covered 90 µs; that is not fixed.
