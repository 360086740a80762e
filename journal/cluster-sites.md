# Telling a cluster from a copy of it

## Problem

A restore drill has the original's certificates, name, log and, on cloned hosts, its witness files. 0.4.0 told the two apart in one place: a receipt
carried a hash of the replicas' addresses in the ingress's cluster file. That was wrong in both directions.
[Any added or moved replica](bugs/rollback-hidden-by-replica-change.md) made the cluster a stranger to its own receipts, and
[a drill's relay stopped the live market](bugs/restore-drill-stops-original.md), because a node's evidence had no such mark.

## Design

Two questions need an identity, and they need different ones.

| Question | Identity |
|---|---|
| May this process take a peer's place, or fill a disk? | The epoch. Every restore draws a new one, and moves keep it |
| Has a later epoch ended this one? | The *site*, which a restore in place inherits and a restore elsewhere does not |

Each leadership logs its site. The first leader of an epoch keeps the log's site if a majority of its cluster file's voters are at addresses of the log's replicas.
Otherwise it hashes the old site with its voters' addresses, so two restores at one standby location share a site. Every lineage carries its site: in a
node's report, in its files and in a receipt. The first entry of the epoch also logs the topology with the file's addresses, and a topology of an earlier epoch
is relocated in the same way before any dialer sees it.

A backup can precede a move of every replica, and then a restore in place looks like a drill to its leader. A witness knows better: it stores where it last reached the
replicas of each site, and records a new epoch under a stored site if a replica answers at one of those addresses.

The logged site alone also [missed rollbacks](bugs/rollback-hidden-by-new-site.md) that 0.4.0 had found. So an address counts as well, in addition to the site. A node tells a replica
which epochs it has seen at that replica's address, and a receipt holds both the site and the hash of 0.4.0.

## Options

None was measured; each was judged by the cases that it gets wrong.

| Option | Gets wrong |
|---|---|
| A hash of the current addresses (0.4.0) | Every move and change of members |
| A random identifier in the log | The backup copies it |
| A `log restore` option that names a drill | The operator who forgets it |
| Any one shared address means the same site | A drill whose file still has the live spare's address |
| A file on each replica with its site and address | A drill on the hosts that the cluster has left |
| The judge also accepts the site that a restore at its present addresses would get | A second restore or a move before the rollback |
| The logged site alone | A rollback across a restore, at the addresses of that restore. Rejecting the previous option to spare a cluster that moves onto its drill's hosts was a mistake: the two are the same execution |
| A claim in the TLS handshake | 0.4.0 refuses an unknown claim, and a starting node does not know its site |
| **The logged site, corrected by the witness's last addresses** | See the limits |

## Compatibility

The site is a trailing field of `LeadershipRecord`, `LineageUpdate` and `LineageReport`, so it works at format level 1. A witness keeps it in a file of its own, written
before the lineages. A log without a site gets the hash that 0.4.0 computes. A receipt has the site after the content that 0.4.0 reads. A lineage
without a site is judged as in 0.4.0, and so is an epoch that a witness knows only without one.

## Limits

- A copy at the same addresses, on an isolated network, is the same site. Its nodes cannot reach the original, but a firm can carry a receipt across, so such a copy needs its own receipt key.
- A cluster that moves onto its drill's hosts is stopped by the drill's witness files and receipts, as in 0.4.0.
- A drill of a backup from before a move, on the former hosts, [keeps the site](bugs/drill-on-former-hosts.md). Only an ingress that saw the live market commit meanwhile ignores its receipts.
- Cloned replica disks that start without `log restore` continue the epoch. That is the same execution as a move of the whole cluster.
- A real move to a standby location is the same execution as a drill, so its witnesses do not stop the old location if that starts again.
