# Keeping uncommitted and undurable data out

Each row is a defect around the log's core. "Seen to fail" means that the test failed with the fix
taken out again.

| Defect | Rejected | Chosen | Seen to fail |
|---|---|---|---|
| A reader kept a segment open across a snapshot installation | A generation count, which each new way to replace a file must remember | Open the file for each read of 128 KiB or more | Yes, also by the random simulation's long-lived readers |
| A backup held records beyond the commit | A closing marker, which would differ from the real record at that position and term | Cut at the commit, and store that position in the metadata | Yes |
| A repeated backup deleted or overwrote records | A backup with a gap, which every reader would have to handle | Check first that the source holds the backup's last record; copy upwards | Yes |
| Writes to a deleted segment were confirmed | A periodic check, which acknowledges in between | Compare the file's identity after each write; a missing segment is a damaged disk | Yes |
| A failed sync was loaded as durable | Another fsync, which may succeed without writing those pages | Write the last megabyte again at each start | Yes |
| The last entry, corrupt on all disks, was dropped silently | Mark the disk damaged, which a torn write also triggers | Report the commit position of later headers, like an ingress's | Yes |
| One wall clock expired segments | The median clock, which misses files written while the clock was behind | A majority must find the segment too old, by monotonic time since their start. A majority that *starts* with wrong clocks looks like a long stop, and still deletes | Yes |
| Slow syncs made each term supersede the last vote | A growing election backoff | No pre-vote is granted while a vote is being stored | Yes: 2 terms with 80 ms syncs and 4 with 300 ms, now 1 |
| A restarted follower could not be admitted beside a hung disk | Resign when no follower's disk progresses, also if all are equally slow | Resign when an admission is `disk_timeout` late | Yes |
| Export needed the next segment, which backfill could not get | | Verify the segment by itself; export on its own thread | The first part |
| A directory with a gap was read from after the gap | A warning | Reading it is an error that names the gap | Yes |

An idle log writes nothing, so a hung disk went unnoticed. The writer now stores its metadata again
after `disk_timeout` without a write. Rewriting the last block would be cheaper, but would expose
acknowledged records to a power loss for no reason.

## Stress test

The simulation runs each agent's step atomically, apart from disk operations. `DurabilityStressTest`
races the real threads on real files. It is a plain test rather than jcstress, since its invariants
span five threads and the disk. Without the generation check in `advanceDurable` it failed by term 15,
and without the lock in `appendEntry` by term 41. The real code passed 10,000 terms.
