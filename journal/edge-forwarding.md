# Edges that forward the stripes

## Problem

With [dedicated parents](stripes.md), the planner needed 154 relay hosts for 2 million orders a second to 1,000 participants, and 55 of
them only forwarded. The tree was fixed in the cluster file, so an edge that lost two parents fetched every batch until one returned.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Dedicated parents | 99 edges and 55 parents | No longer planned. Files with `parents` still work |
| The same for remote participants | At 88 MB/s and an uplink of 500 MB/s, an edge serves five participants without forwarding and four with it: 201 edges and over 100 parents, or 251 edges (computed) | Forwarding needs fewer hosts here too |
| Each edge forwards one of five stripes | A prototype on 40 hosts of 8 cores delivered every batch of 73 MB/s to 1,000 participants, with a p99 of 25 ms at the median host and 314 ms at the last | Chosen |

## Design

- **The log holds one number for each edge,** its child limit. Every node derives the five trees from the topology, so a repair is one
  small entry, and changes only the links near the failed edge.
- **Reports go straight to the replicas.** Through the parents, the leader could not tell a failed edge from the child of one. An edge
  without participants sent each replica 4 KB/s of reports and 9 KB/s of clock probes, and received 13 KB/s, nearly all clock probes.
- **An edge forwards its stripe when it arrives, or when the other four yield it.** A failed edge therefore costs only its own children a
  stripe, and not its whole subtree.
- **Depths are balanced.** In the prototype, the 11 hosts that were last in all five trees had each batch 10 to 20 ms later. Leaves
  that are deep in one tree are now placed first in the next.
- **A replaced link stays open for 500 ms,** so its stripe continues during the new handshake.

## What failed

| First version | How it showed | Change |
|---|---|---|
| A relay dropped every key and stripe older than its newest | In simulation, one healthy edge had 5 to 14 late deliveries at each repair of a root. A new parent with a shorter path starts a few batches ahead, and the batches between were fetched | Keys and ciphertexts wait up to 20 ms for their predecessors. The first guess was keys alone; reordering them left the late deliveries, and the fetch came from a dropped ciphertext |
| A heartbeat said "replaying" whenever the relay lacked a released batch | Participants left the live state when two of their edge's paths stalled for 50 ms | A heartbeat uses the keys' limit of 250 ms |
| A parent was slow if its stripes trailed the keys by 100 batches | An uplink for under three of five stripes was never limited. A parent drops what its child has already rebuilt, so it loses stripes without trailing | A child also names a parent whose stripes were missing in most recent reports |
| No repair while under a third of the edges reported | With 13 of 16 edges killed, the others never became live | The leader repairs after 3 s more |
| Forwarding had priority only by having its own thread | 24 readers that caught up on an uplink of 20 MB/s took the children's share, and the leader limited the edge | `CatchUpPacer`; see below |
| A participant stayed on its backup for at least 10 s | With a flow slower than the feed, it fell further behind after its own edge was back. This probably explains the [11.5 s between hosts](order-path-between-hosts.md) | A replaying participant returns when asked. In simulation it is live within 3 s of the restart. Until then, one flow still limits it |

The uplink's priority took three attempts, in the test with 24 readers, which has about 14 MB/s to spare:

| Readers' turns | Children | Readers get |
|---|---|---|
| None while stripes wait | Still lose stripes: each pause in the backlog lets every reader queue 128 KiB | Not measured |
| At an interval that doubles with a backlog, and shrinks by 5% a turn | Not short of stripes | About 2 MB/s |
| The same, shrinking with time | Not short of stripes | About 5 MB/s, in the first 3 s |

Live participants are not slowed, since their lateness costs more than a stripe that the parity replaces. Socket priorities were not
tried; they depend on the host's queueing discipline.

Two limits were set by reasoning, without a measurement of the alternative. An edge waits 250 ms for stripes instead of 120 ms, since hosts stall for up to
150 ms. A parent counts as slow only if it delivers under 90% of its stripes, since a long path also trails the keys.

## Participants on the edge's host

In the first run on 91 hosts, the leader drained five edges with 30 to 50% of steal time. Each had 13 participants on its host, which then took their
feeds from other edges. That filled the slow host's downlink and the others' uplinks, so more edges lagged and were drained, and five were limited
in their children. The worst host fell 15 s behind. The edges reported 8 to 21% of their capacity, since that measured only writes to loopback.

A move cannot help a participant whose own host is slow. So an edge now tells a client that it is local, the client stays, and the leader does not drain an edge
that has only such clients. An edge admits remote participants only up to `uplink_rate_bytes`, less its children's stripes. That is a setting, because
only a full uplink can be measured. Both apply only with `edge_forwarding`, so that a cluster on one machine still moves its clients.

## Tests

`EdgeForwardingTest` runs the real relays and clients in virtual time, with round trips of 1 to 4 ms and up to 77 edges.
`ForwardingTreeTest` checks the trees, `SystemSimulationTest` injects random faults, and `ForwardingClusterTest` kills two of six edge processes.

That test asserts no duration. In three runs of `bench` on four overloaded cores, with 1,000 orders a second, three of seven edge processes were killed together. No participant was live 1 s later,
and all 14 were after 2 s. In one run 11 of them were briefly not live again at 3 s.
