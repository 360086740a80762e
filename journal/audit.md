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
- On a log, `explain` misses its target. Opening a log loads its tail into a 128 MB buffer to find
  the committed end. That cost is constant, and is the first thing to remove.
- Each verifying thread at first opened the log by itself, and eight such buffers exhausted direct
  memory. The threads now share one inspection of the directory.
