# Retention and export

[The log now decides](logged-retention.md) which segments the replicas must hold.

## Problem

The peak rate writes 7.6 TB a day, so no disk holds the whole history. A deleted order can be neither
replayed nor audited, and the service cannot know what the exchange must keep.

## Options

These were decided by argument; only the chosen one was built.

- **A default limit.** It would delete acknowledged orders without anyone having chosen that.
- **No default, and a halt when the disk is full (chosen).** `init` requires `--retention`. A halt is
  logged, refuses orders explicitly, and loses nothing.
- **Export as text.** A JSON line is about four times the size of an order in the log, and has neither
  stamps nor models, so `verify` could not read it. `tail` does this for those who want it.
- **Export of whole segments before their deletion (chosen).** The copy is verified, and the export
  directory is itself a log that `verify` and `explain` read. It is off by default because it needs a
  second storage.

## A mistake

Replicas may share the export directory, so a replica skipped the copy if a file of that name was
there. The name is only the segment's number. A new cluster, or one restored from a backup, that
used the same directory deleted its history without exporting it. A replica now verifies the existing
file against its own checksum chain, and keeps its segment if they differ. That costs one read of the
export storage for each replica that comes second.

## Ages without a wall clock

A segment's age was the wall clock minus its file's modification time.

| Option | Result |
|---|---|
| Delete only what a majority finds too old, and read the wall clock only at a start | Built first. Three replicas that started 60 days ahead deleted every complete segment of a log that was seconds old |
| Compare with the newest segment's modification time | Fails at the next start, because the wrong clock has then stamped a segment |
| Count from each start | A replica that restarts more often than `retention_age` never deletes |
| **Sum the monotonic running time, and store it (chosen)** | Downtime does not count, and a crash loses up to a minute. Both keep a segment longer |

The file `ages` has one checkpoint for each 0.5 to 1% of age, so a month needs fewer than 1,500. It is written even without a
limit, because an operator who sets one on a full disk needs it to apply at once. A log of 0.1.0 has no such file. Counting
from the upgrade would double its size, so it gets the second option once, from the segments that exist before the start.
