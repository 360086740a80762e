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
