# Load from several machines

## Problem

The full load needs about 90 GB/s to participants, so clients must run on many machines whose clocks differ by tens of
milliseconds. The checker must still see every order, and compare times taken on different machines.

## Merging

| Option | Verdict |
|---|---|
| Merge per-process histograms | Cannot check promises: a pair of orders from two machines needs both true times and the feed |
| Regenerate the schedule at the coordinator from the seed | Saves half of the data, but checks what should have been sent instead of what was |
| Stream events to the coordinator during the run | Competes with the measured traffic |
| **Record to local files, send them afterwards, and replay them into the same checker** | One checker for both modes |

The recorder interfaces carry only primitive values, and the checker never reads a clock, so replay needs no second code
path. Each field is stored as a variable-length difference from the same client's previous event.

## True time

The coordinator's own clock would be the simplest reference. But market time is the median of the replicas' clocks, so
every simulated gateway would appear tens of milliseconds wrong, and release times could not be compared with delivery
times. The coordinator therefore follows market time, and load processes follow the coordinator.

Following each probe would put the network's noise into every simulated clock. The clock follows a line fitted through
the fastest exchange of each half second, by changing its rate. In `ClockSteeringTest` (300 µs each way plus a mean
queue of 500 µs, 60 ppm of drift) the error stays under 60 µs. The reported uncertainty is the causal bound, half a round
trip, which also holds on an asymmetric path.

That bound was first taken for each half second by itself, so one congested half second on one host set it for the whole run: 26 to 38 ms in the full job,
where the promises about release were then not judged. The clock had not moved; only the evidence was discarded. Each half second is now bounded by every exchange of the run, widened by
10 ppm of its age, or by 700 ppm for market time, which is steered. With a minute of 30 ms queues, the test's bound is under 1 ms. The exchanges can refute the assumed rate, which then doubles until they agree.
A separate UDP path for the probes was rejected: it shares the tunnel's queue.

## What went wrong

Participants first attached their recorder when the start time arrived, two seconds before the first order. In a process
test on starved cores, one thread received a batch before it ran that task, and the checker rightly reported a gap.
Recording now starts before a process reports its logons.

## Faults without remote commands

A load process never executes what another process sends. To kill "the leader", each replica runs as the child of a load
process; all of them ask the cluster who leads, and the parent of that replica acts. The coordinator refuses a scenario
whose victims no process hosts, because the run would otherwise pass without its faults. A load process issues new tokens
to its own firms, so no credentials pass between machines either.

## A load process that ended before the run

The process test failed once on 32 cores with "the load process has ended early: closed by peer", and nothing else was
known, because the test printed only the coordinator's output. About twenty more runs on 8 cores, most of them two or three
at once, all passed. Guesses that reading the code refuted: a lost update when two processes replace tokens at once, a
batch that carries only a model, and a port in the ephemeral range.

Reading found two real races. Neither was observed in a whole run, so which of them it was is not proven.

- Load processes that share a cluster directory each rewrote the JVM option files in it, by deleting and copying, while
  the other's nodes were starting from them. A node that finds the file missing or empty exits. Four threads doing the
  same failed in the first test run. The files are now replaced atomically. This is the likelier cause, since it is the
  only one that needs two processes and no slow host.
- The wait for new tokens to reach every node counted a node as stopped if it did not answer in 2 s. That node then
  rejected the new token, which is final for a client. Only a failed connection now ends the wait early.

A load process now sends its error to the coordinator, notices the exit of its nodes while it waits, and the test prints
every process's output and every node's log.
