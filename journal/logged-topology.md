# The topology in the log

## Problem

Every node read its peers from its own copy of the cluster file, once. Moving a replica took a rolling restart of all nodes, and moving an
ingress took new credentials for every firm. An ingress's id in the log was its position in the file, so removing one renumbered its
successors. Two processes with one name replaced each other's connections in turn. The leader's drains were lost with its term.

## Options

None of these was timed; they were decided by reading the code and by the tests named below.

| Question | Option | Verdict |
|---|---|---|
| Storage | In the firm registry's document | Rejected. Each drain would rewrite up to 2 MiB, make every worker revalidate its sessions, and conflict with an operator's compare-and-set |
| | **A control record of its own** | Chosen. A change is a function that the sequencer applies to its latest proposed version, so callers need no retry |
| Addresses | The log always wins over the file | Rejected. A log restored on other hosts would direct its replicas to the old ones, and could never commit the correction |
| | **Each process announces its own, and peers try the logged and the listed address in turn** | Chosen. TLS checks the name, so a wrong address costs only an attempt. One hook in `ReconnectingLink` serves every link |
| Ingress ids | The ingress learns its id before it connects | Rejected. It adds an election to a cold start |
| | **The replica derives it from the certificate's name** | Chosen. The first topology numbers nodes in file order, as earlier logs do |
| Identity | A process id in the log | Rejected. A replica could not restart without a leader |
| | A lease | Rejected. Every restart would wait for it |
| | **Each replica probes the holder when a second process arrives** | Chosen. A crashed holder's connection closes or is reset, so a restart does not wait. The replicas vote, because one that has just started may meet the duplicate first |

**A wrong guess.** The first version kept a member that the leader's file lacked for as long as it ran. Renaming a node is how a lost key
is revoked, and the key's holder could have stayed a member by staying connected.

## Changing the members

At first the list of nodes mirrored the leader's file, so a failover to a replica with an older copy removed a new node, and adding one
took a rolling restart. Now the file only creates the first topology, and `MemberChanges` holds the rules. Nothing here was timed.

| Question | Option | Verdict |
|---|---|---|
| Who adds a node | The leader, when a process with a valid certificate announces itself | Rejected. A removed node's key would add it again |
| | **An operator's command** | Chosen. Removed names stay in the log and are never reused, because certificates cannot be revoked |
| Order of the steps | The file first | Rejected. A change that the leader refuses would stay in the file |
| | **Check, certificate, log, file** | Chosen. A repeated command takes its defaults from the logged member, so it picks the same port |
| A parent relay's successor | Runs beside it, and takes over its children | Rejected for now. A relay without children starts as an edge, and cannot become a parent while it runs |
| | **Takes its position in one step** | Chosen. Its children use the parity meanwhile, as during a restart, and keep their other stripes |

A rolling restart used to close a removed node's connections. Without it they would have stayed open, keys included, so
`MemberConnections` closes them on the admin, tree and fetch ports, and the time mesh and the sequencer close theirs.

## Limits

- The replicas follow the log's [own configuration](joint-consensus.md), one commit later.
- The number of stripes, and whether a relay is an edge, change only with a restart.
- A duplicate that reaches no replica's admin port is not checked.

## Tests

`TopologyTest`, `LoggedTopologyTest` in the simulation, and `MovedNodeTest` and `MemberCommandTest` on real processes.
