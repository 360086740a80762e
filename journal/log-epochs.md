# Epochs and the cluster's identity in the log

## Problem

Raft compares logs by term and position, which means nothing across histories. A log from another
cluster with a higher term was elected. Two restores of one backup used the same terms, so a disk
from the first confirmed records of the second. Two groups with different replica sets in their
files both committed.

## Options for the epoch

- **The log identifier.** This was the first version, and a mistake: the epoch is in every batch, and
  a firm that knows the identifier can forge a record header in a payload. A log of format 1 now
  gets a hash of it.
- **Drawn by `log restore`.** That runs on each host separately, so the values would differ, and one
  derived from the backup would repeat.
- **The high bits of the term, with a random jump.** No new field, but the abandoned restore wins an
  election half of the time.
- **Drawn by the first leader, final at its first commit** (chosen). Every later leader holds that
  commit, so it has the same value. Were it final at once, a leader that died before committing
  would be refused for good.

A forced recovery gets its epoch from the command, final at once. Otherwise a running replica of the
old epoch could win the election, and orders would be lost with no new epoch. The first term of an
epoch also jumps by a random amount, since a restored backup is still matched by its terms.

## Further cases found by reading

- Restoring two replicas, or running `log create` on them, beside a third with a lagging log elected
  that log silently. Those disks no longer count as intact in its epoch.
- A foreign replica used to exit at the leader's first probe. Now it stays up to explain itself, so
  it must serve no replay, and its retention must not end another replica's backfill.

## Limit

If every disk is put back to an old snapshot of the same epoch, only an ingress or relay can tell the replicas. A log that ends
before a reported commit does not lead, so the report need not beat the election. See [the rollback of every disk](bugs/rollback-of-every-disk.md).
