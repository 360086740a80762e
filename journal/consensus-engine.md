# The consensus engine: SOFAJRaft against our own Raft

## Problem

The whole path has 4.5 ms at p99, and append-to-commit can have about 1 ms of it. The first design chose
SOFAJRaft 1.4.1, on the condition that its thread hand-offs were not the floor.

## Method

`CommitBenchmark`, which had its own launcher and is kept in commit `92347bf`: three processes on one machine and one disk, mutual TLS, 2,000 entries
a second of 50 KB, open loop, from the scheduled time to delivery on the leader, 4 s after 4 s of
warm-up. The same run on tmpfs leaves only hand-offs and the network. Both engines used the same
segment store and transport, and ran alternately. The 32-core machine was shared, with a load
average of 37 to 61, so the tails are inflated.

## Option 1: SOFAJRaft (commit dc70afd)

Our `LogStorage` and our `RaftRpcFactory`, with Bolt, Hessian, Netty and RocksDB excluded. It elects
and commits. It has no snapshot transfer or recovery gate, because it lost before they were needed.
An entry crosses the apply queue, the disk queue, the replicator, the RPC thread, the follower's
executor and disk queue, the RPC thread again, a response executor and the state machine's queue.
The first run failed outright: a cold JVM built a backlog of over 300 entries, so the adapter caps
the entries in flight at 32.

## Option 2: a sans-I/O Raft on byte positions

One thread does the protocol and one the writes. The sequencer's thread copies an entry into the
ring buffer from which it is written, sent and delivered.

| Microseconds, three runs | p50 | p99 |
|---|---|---|
| SOFAJRaft, disk | 1627, 1710, 1193 | 6387, 20975, 7735 |
| Own, disk | 855, 795, 566 | 6927, 3667, 1458 |
| SOFAJRaft, tmpfs | 1641, 550, 491 | 27167, 2823, 4179 |
| Own, tmpfs | 159, 158, 115 | 2039, 406, 235 |

| On the leader | Garbage | Cores besides the load |
|---|---|---|
| SOFAJRaft | 450 to 488 MB/s | 1.7 to 3.1 |
| Own | 27 to 28 MB/s | 1.1 to 1.3, one of them polling |

Hand-offs and the network cost SOFAJRaft 0.5 ms at best, as much as the write itself, and ours
0.12 to 0.16 ms. The rest of ours is the disk (see segment-writes.md). On a separate 8-core virtual
machine the gap on tmpfs was wider (p50 2.6 to 3.6 ms against 0.16 to 0.19 ms), and SOFAJRaft
needed two to six terms in five of its six runs there. Part of its garbage is the adapter's: it copies
through protobuf byte arrays, and could be tuned, but the hand-offs would stay.

## Choice

Our own engine. Speed was not the only reason:

- The real consensus code runs in the seeded simulation, on a faulty disk.
- The gate is a state of the protocol instead of a filter on a library's RPCs.
- A leadership's entries commit as a prefix by construction, so no void entries are needed.

The cost is about 2,000 lines of consensus code that nobody else has tested. Against that stand
the Spin model, and 21,000 simulated seeds with 20 million commits and 213,000 leaderships.

## Decisions inside it

- **Byte positions, not dense indexes.** Records are identical on all replicas, so there is no index
  file, segment names are known in advance, and backfill and repair copy whole files. A reader finds
  a record by scanning for a header. A firm could put a forged header in a payload, so headers carry
  a random log identifier that firms never see.
- **The Raft log is the 128 MiB in memory.** A follower is either within it or gets the snapshot, so
  consensus never reads the disk. The price is that a follower that is under a second behind at
  peak already needs a snapshot and a backfill.
- **Snapshots on segment boundaries,** so that history is whole files.
- **Membership is fixed by name.** Replacing a replica is a restart on an empty disk, which the gate
  must handle anyway. Growing from three replicas to five is not supported.
