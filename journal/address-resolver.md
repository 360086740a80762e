# One resolver for members and addresses

## Problem

The cluster file, the logged topology and the log's `Configuration` each said who the nodes are and where. Independent model testers, who gave each node its own
directory and an old file, found six bugs in which a command, a dialer or a gauge had picked the wrong one. Two were outages that did not end.
The project's tests had missed them, because their nodes and commands shared one file, and a leader existed at each move.

## Options

None of these was timed. They were decided by reading, and checked by the tests below.

| Question | Option | Verdict |
|---|---|---|
| How replicas find a moved one without a leader | Read the cluster file again | Rejected. The manual changes only the moved node's copy |
| | Use the inbound log connection in both directions | Rejected. It helps neither the time mesh nor the history port, nor two replicas that have both moved |
| | **Dial the address that it announces, and pass that on in each identity probe** | Chosen. The announcement already exists, and has passed the identity check. The probe gains trailing fields, so this works at format level 1 |
| Whose address | Any member's with a valid certificate | Rejected. A restored copy has the same certificates |
| | **A replica's with the same epoch, or with an empty log** | Chosen. An ingress or relay matters only once a leader exists, which logs it |
| Which port a link means | Match its address against every entry that the node has had | Removed. A start from a snapshot has not seen the first entry, and a move by fewer than nine ports is ambiguous |
| | **The link states its peer's base port** | Chosen |
| An attempt at a host that is off | Wait for its timeout of 10 s | Rejected. New information about the peer abandons the attempt, and starts at the preferred address |
| A file with a replica that the topology lacks | Retire each replica that a restore drops | Rejected. A later restore on the original hosts would make them exit, and it misses a replica that was added and removed since the backup |
| | **The file applies until a leader confirms the topology** | Chosen. Nothing else tells a newer file from one of an erased history |
| The address for a command | Only the logged one | Rejected. A workstation may reach a node through a tunnel |
| | **The logged and the listed one at once** | Chosen. The request goes only to the first connection that presents the node's certificate |
| The nodes that `status` asks | Only the members | Rejected. An ingress or relay that a restore has erased from the log is still a witness |
| | **Also the file's other ingresses and relays, unless they are removed** | Chosen |

**A wrong guess.** The first version read the topology of 0.4.0 only from its leader. A run of the new commands against nodes of 0.4.0, whose leader had moved, found none.

## Limits

- A restore and a forced recovery take their voters from the replicas' files, because the log is what is in doubt. `status` lists a file with other replicas.
- If no replica has a correct address of another, in its file or its log, nothing can connect them.

## Tests

`TopologyTest`, `AddressReportTest`, `LeaderSearchTest` and `ReconnectingLinkTest`, and `MovedNodeTest` and `MemberCommandTest` on real processes.
