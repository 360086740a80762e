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

Two limits were set by reasoning, without a measurement of the alternative. An edge waits 250 ms for stripes instead of 120 ms, since hosts stall for up to
150 ms. A parent counts as slow only if it delivers under 90% of its stripes, since a long path also trails the keys.

## Tests

`EdgeForwardingTest` runs the real relays and clients in virtual time, with round trips of 1 to 4 ms and up to 77 edges.
