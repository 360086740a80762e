# How firms reach every node

## Problem

Firms are added, limited and revoked without a restart. Every ingress and relay must authenticate a logon locally, and
a revocation must survive any failover. A benchmark creates thousands of firms before each run.

## Options

These were decided by argument; only the chosen one was built.

- **A file on each node.** Nothing keeps the copies equal, and a node restored from an image would admit a revoked firm.
- **A client certificate for each firm.** Revocation needs a distributed list anyway, each logon costs another signature
  check, and rate limits still need a home.
- **One log record for each change.** The sequencer would have to understand firms, and nodes would need a catch-up
  protocol.
- **One opaque document in the log, replaced by compare-and-set (chosen).** The sequencer stores bytes and a version. A
  node needs only the latest version. Each change sends the whole document, about 100 bytes a firm, which is acceptable
  for an operator's command and limits a cluster to roughly 20,000 firms.

## Details that matter

- The operator's process generates the token and sends only its hash, so logs and backups hold no secret.
- Edits are idempotent. If the leader fails and the result is unknown, the command reads again, and finds its own token
  hash if the change was committed. `ControlServiceTest` plants that failure.
- Only the leader pushes, and a node accepts only higher versions. A follower on a restored disk would otherwise hand a
  freshly started ingress a registry in which a revoked token is valid.
- Before its first registry a node answers "retry", not "wrong credentials", which a client treats as final. For the same
  reason `firm add` waits until all reachable nodes have the new version.
- Only the admin certificate may run commands. Ingresses and relays face firms, so their keys give no operator rights.
