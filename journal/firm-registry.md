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

## The end of a token overlap

Decided by argument. A leader that commits the expiry lets one wrong wall clock end an overlap for good. A monotonic timer
restarts with its process, so daily restarts would never end a week's overlap. Each node therefore compares a stored time
with its own clock, as it does for a certificate. The registry can then change without a new version, so workers compare
it by reference.

## A restored registry

"Only higher versions" was wrong across a restore: an ingress that kept running ignored every later revocation until the
version caught up, while the command reported it as applied. Updates now carry the epoch.

The halt after a restore refuses orders, but a reinstated firm could still read the feed or publish results. Withholding
the registry would also have hidden the explicit `HALTED` refusals, and waiting for `resume` would keep firms from
reconciling first. So only the feed and publishers wait, for the operator's first `halt` or `resume`.

## Session ends

- **A trailer of the batch, without sequence numbers,** was the first plan. It needs batches without records, and a reader
  that resumes by sequence number would skip them silently.
- **An empty result (chosen).** Replay, resumption and the running hash apply unchanged. It is per firm, as on other
  exchanges, because a firm with resting orders may not want them cancelled.
- Closing the leader's session at the disconnection would have broken handovers, which need the previous session. The
  session only gets a logged mark, and a 1 s timer that restarts with each leader.
- Firm names stay out of the feed, which every competitor reads.

## Import

Of 65 generated variants of a sample file, 28 gave the same firms and 33 a message with the cause. Two were misread
silently: a "Total" row became a firm, and `west.` a second zone. Both are now errors. On eight busy shared cores, importing
4, 600 and 5,000 firms took 2.1, 4.0 and 13 s in single runs.
