# Replication over several flows

## Problem

A follower needs 105 MB/s at the peak. Between groups of cloud hosts one TCP flow carried 40 to
70 MB/s, while several flows between the same hosts carried more.

## Options

Only the last was built.

- **Whole appends in turn, reordered by log position.** A 100 KB entry would still take 2 ms on its
  one flow, a snapshot would use one flow, and probes and votes could overtake appends, which the
  safety argument excludes.
- **Fixed stripes.** The slowest flow would set the rate.
- **One ordered stream over several flows, below consensus.** Messages are cut into fragments of
  32 KiB, and each takes the flow with the fewest bytes in flight. The socket's queue cannot show
  that, because the kernel buffers megabytes, so the receiver reports it. Consensus is unchanged.

## Numbers

In virtual time, with 105 MB/s offered for 0.3 s, a round trip of 3 ms and flows limited by their
window (`ReplicationFlowTest`):

| Flows | 1 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Committed MB/s | 42.5 | 84.6 | 103.8 | 104.0 | 104.0 |

Four leave room for catching up. The fragment length was not tuned.

The costs: one more copy of a large message on the follower, four handshakes for each peer, and a
lost packet on any flow holds up the stream. The stream starts with its first flow, so an election
does not wait for the other handshakes. Backfill still uses one flow.
