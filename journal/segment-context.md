# Every segment repeats its model and the firm registry

**Problem.** Retention deletes whole segments, and a model was logged only when it changed or every 10 s. At the peak
rate 10 s is 30 segments, so `verify` skipped 75% of one retained log and still printed "No difference". A search by
firm name has the same problem with the registry, which may have been logged months earlier.

These options were compared on paper; only the last was built.

| Option | Result |
|---|---|
| Retention keeps the segment with the model | That segment's earlier batches need the model before it, and so on |
| Repeat the model more often | Shortens the part that cannot be verified, and sends every participant the copies |
| A file beside the segments with the state at the first one | Backup, export, backfill and repair would each have to carry it |
| The first entry of a segment holds the context | The sequencer does not know an entry's position when it writes it |
| **The next entry after a segment starts holds the context** | A replica already learns of each boundary, to take its snapshot. A new leader writes the record if its predecessor did not |

The records are private, so the feed does not grow. A repeated registry can be logged after a newer one that was still
uncommitted, so a replica applies only a higher version.

A log of the previous release can still lack a model. `verify` now exits with 2 then.

## Search

There is no index. Each entry has its market time and the offset to UTC, and the search bisects the log. A first design
searched on UTC directly; UTC steps when wall clocks are corrected, and only market time is monotonic, so each range is
now bounded by market time and the offsets at its two ends.
