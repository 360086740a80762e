# Retention and export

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
