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

## Limits

- The list of nodes still follows the leader's cluster file, because consensus and the time mesh read their members at start.
- The number of stripes, and whether a relay is an edge, change only with a restart.
- A duplicate that reaches no replica's admin port is not checked.

## Tests

`TopologyTest`, `LoggedTopologyTest` in the simulation, and `MovedNodeTest` on real processes.
