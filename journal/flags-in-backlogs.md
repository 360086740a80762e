# Flags and penalties in a backlog

## Problem

The acceptance check's `CLOCK_FLAG` failed in 2 of 18 runs. With `--seed 571045191 --faults KILL_ALL,CLOCK`
it failed again at the first attempt, on an 8-core host. An ingress dropped its clock summaries while it
had no leader. The new leader then ordered seconds of backlog under the logged model, before the next
summary had become a model. The same delay kept a penalty on a clock that had recovered.

## Options

Only the last was built. A full model for 600 gateways with one changed shape takes 205 to 235 ms on that
host, and the first one of a process 650 ms, on an executor that the warm-up occupies after a restart.

| Design | Objection |
|---|---|
| Take the current flags before the backlog | They are those of its end. A clock that degraded and recovered within it has no penalty, and one that degraded late is penalized for healthy orders |
| Hold the horizon at each change until a full model is ready | Each change adds 0.2 s or more to the outage, and a firm can cause one a second with each gateway |
| Put the penalty in each run's header | Only the leader knows the competitors' shapes, and participants need the penalty in a model |
| **Summaries travel with the fragments, and the leader revises only flags and penalties** | The gateway's published shape stays the old one until the next full model |

The neighbour margins do not depend on penalties, so a revision shares every table. It takes 1.0 ms for one
gateway and 2.3 ms for 30 (medians of 41; 32 ms for a process's first), on the sequencer's thread. It
therefore runs only while the horizon is over 100 ms old, and at most once per 100 ms of market time. Live
trading keeps the asynchronous path. The messages did not change, only their position in the stream.

## A flag that a change of leader lost

A new leader had no summary for a gateway that was logged off, so the gateway returned as cold, and its
first summary cleared the flag. The leader now derives a summary from the logged model. Logging the
summaries would also keep the path's split, but changes the stored format; it was not built.

## Slow clearing

Part of the 13.8 s was the backlog above. The rest was the moving average of the jitter's variance. Its time
constant is up to 1 s, and a fall from 500 to 51 µs takes 4.6 of them, before the second of recovery. A run of
48 differences and 0.5 s, all under a quarter of the deviation, now replaces the average. The flag needs at least
one reading in eight to be large, and such a clock has a run like that with a probability of 0.2%. The
jitter's extent, which bounds rely on, still decays as slowly as before.

| That seed, one run each | Before | After |
|---|---|---|
| Degraded clocks flagged, of 2 | 1 | 2 |
| Longest trading time until the flag, ms | 1,400, and the failure | 100 |
| Longest trading time until it cleared, ms | 11,200 | 1,700 |

The two changes were not measured apart on the cluster. `ClockDegradationTest` has the second alone: at 50
probes a second the flag clears within 2.5 s, and did not before.

Revisions now also run in live trading, and the shape follows sooner; see [the lag of a penalty](bugs/quiet-drift-before-flag.md).
