# Verifying and explaining a long history

## Problem

`explain` should answer within a second on 100 million orders, and neither it nor `verify` may need
memory that grows with the history. A recording must stay readable when its recorder is killed.

## The recording format

An index at the end of the file is lost with a killed recorder, and a second index file can be
separated from its recording. Each record instead starts with a marker that is random for the file,
so a reader finds the next record from any position and can search by bisection. Each record also
holds the position of its model. Neither alternative was built.

## Figures

All with a 256 MB heap, including the start of the JVM.

| Source | `verify`, 8 threads | `verify`, 1 thread | `explain`, 3 runs |
|---|---|---|---|
| Recording of 100M orders, 4.4 GB, in memory; busy 32-core machine | 2.7 s | 6.2 s | 0.83-0.91 s |
| A replica's log of 105M orders, 3.6 GB, on disk; 8-core machine | 4.4 s | 8.1 s | 1.02-1.17 s |

- For the recording, 0.73 s of `explain` was the start of the command line, which at that time
  built every subcommand.
- On a log, `explain` missed its target; see below.
- Each verifying thread at first opened the log by itself, and eight such buffers exhausted direct
  memory. The threads now share one inspection of the directory.

## Getting `explain` under a second

A log of 113 million orders, on hosts with 4 virtual cores that also ran three idle nodes. I assumed
that the 128 MB tail was the cause of the miss. It was the cause of the memory, but not of the time:
half of that is picocli and class loading, and a fifth the four binary searches.

| Version | Host | Time | Peak memory |
|---|---|---|---|
| Tail of four segments | A | 0.79, 0.84, 1.06, 1.35 s | 213 MB |
| Scan in one segment's memory | B | 0.99 to 1.14 s | 109 MB |
| The scan, and only the C1 compiler | B | 0.85 to 0.97 s | 104 MB |
| The scan, and a class-data archive | B | 0.85 to 0.94 s | 106 MB |
| The scan, C1 and the archive | B | 0.73 to 0.79 s | 101 MB |
| The scan, and an AOT cache | B | 0.65 to 0.74 s | 102 MB |
| **The scan, C1, no unused picocli features, one search for a pair in one batch** | A | 0.70 to 0.86 s | 105 MB |

The two hosts were not compared, so the scan's own effect on the time is unknown, and the last two
changes were not measured apart. The archive cannot hold picocli, whose class files are too old. The
AOT cache is fastest, but it takes 5 s to create, belongs to one JDK build and class path, and needs a
writable directory and a safe update when commands run at once. That was not worth 0.1 s. C1 alone
also took `status` from 2.1-2.4 s to 1.6-2.0 s. It is not used for commands that decrypt or verify much.

Opening a log, as a reader or a replica, also listed every segment's name, over 200,000 for a day at the peak rate. It now keeps
only their count and minimum, and looks for a gap only if those show one.

## `tail`

With Jackson's generator and a string for each payload, 10 million orders took 13.2 s as JSON Lines
and 10.5 s as CSV, against 4.9 s without output. That is under 1 million a second, so `tail` could not
follow the peak rate. Writing bytes directly, 20 million take 10.6 and 11.5 s, against 6.6 s. The
escaping is now our own code, so a test parses every two-byte payload back with Jackson. Printing
on a second thread was not tried; it could save at most the difference to the time without output.
