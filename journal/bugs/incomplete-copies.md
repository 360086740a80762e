# Backups, restores and audits ended early without an error

Found by an independent model tester of the operator's tools, on real processes.

## How it showed

| Trigger | Result, with exit status 0 |
|---|---|
| A flipped bit 7 MiB before the end of a follower's log | `log backup` held 5,044 of 12,000 orders, and `verify` accepted it |
| Ctrl-C during a repeated backup | `verify` found 223,561 orders, and `log restore` restored 127,498 |
| A backup's last segment was damaged, truncated or deleted | `verify` and `orders` found about 33,000 of 44,945 orders |

The tester also read that a writer that overtakes a backup makes it fail as damaged, and that a backup or `orders`
omits the last acknowledged batches after every replica was killed.

## Cause

Two classes decided where a log ends. The copier used the start-up loader, which reads four segments and takes damage
near the end for a torn write. The audit used `CommitScanner`, which ended at the first bad or unreadable record and
never compared that with a backup's stored end.

## Fix

Every command uses `CommitScanner`. It fails if the metadata, a snapshot or any later header shows a commit beyond the
valid records. It first scans again, as long as the end advances, since a writer that overtakes it looks like damage.
A backup ends where its metadata or snapshot says, and both are stored after the segments.

Testing every kind of file led to further changes:

- An interrupted first copy looked like an export. It now has a marker file, `incomplete`, and can be repeated.
- A repeated backup never read its older segments, and could turn a stopped replica's log into a backup.
- `verify` accepted damage in the zeros after a segment's last record, which `restore` refused. A copy now clears them.

One disk cannot show whether its last entries were committed. Calling them acknowledged would be wrong on a deposed
leader, and omitting them is wrong after a kill. So `orders` lists them as `in_doubt`, and it and `log backup` exit with 2.

A [truncation at an idle point and an export without its ends](truncated-sources.md) needed further evidence.

## Cost

A repeated backup reads the whole backup. A command on a stopped log waits up to 3 s to see whether its last entries
are being committed.

## Tests

`LogCopyFaultTest` flips bits in, truncates and deletes each kind of file of a log and a backup, and cuts the power
during each write of a first backup, a repeated backup and a restore. `IncompleteSourceTest` runs the commands.
