# `verify` and `log backup` accepted sources that had lost an end

Found by independent model testers of the log and of the operator's tools.

| Symptom, with exit status 0 | Cause | Fix |
|---|---|---|
| A replica's open segment was truncated directly after an idle marker | A file's length meant nothing, since the writer could create a growing file | The writer creates a sparse file of the full length, atomically. A file that ends where a record could follow is damaged |
| An export lacked its first or last segments, or the last records of its last segment | Nothing recorded its range | Each replica stores a manifest there, after the segment and before it deletes its own copy |
| `verify` ended before entries that were in doubt | It never looked for them | It names their sequence numbers and exits with 2, like `orders` and `log backup` |

Earlier versions left short files without any damage, so only metadata of format version 3 implies full lengths. A replica
extends such files at its first start. A starting replica that finds a truncation no longer counts as intact.

**Limit.** A directory whose files were all put back to an idle point equals the undamaged directory of that time. An export
without a manifest, as 0.2.0 wrote it, still opens, and `verify` says that its ends are unchecked.

**Cost.** One more small write for each exported segment, and a link and a block write for each segment that the allocator
has not prepared.

**Tests.** `TruncatedSourceTest`, and `IncompleteSourceTest.reportsOrdersWhoseCommitIsInDoubt`.
