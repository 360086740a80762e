# Catching up on a forwarding edge

## Problem

In [the full job](full-job.md), six edges fell 9 to 16 s behind and never recovered. Readers and edges that fall behind should advance at twice
the feed's rate or more, without the leader's help. The existing tests had small feeds, unlimited downlinks and no readers on an edge's host.

`EdgeCatchUpTest` has six forwarding edges, a feed of 16 MB/s, and four readers on the host of one edge. It found three causes. Which of them
occurred in the full job is not known.

## Changes

Figures are in virtual time, as multiples of the feed's rate. The first two changes each act on one case; the rows for gaps include both of theirs.

| Case | Before | After | Change |
|---|---|---|---|
| The uplink carries half of the children's stripes | 0.02 | 27 | `CatchUpPacer` slowed local readers too, although they use no uplink. It now slows only remote ones |
| The readers' position is evicted; downlink of 4 | 0.68 | 3.1 | Each reader fetched its own copy, and only after it had read the previous reply. `RecentHistory` shares the last 32 MiB of replies, and the next one is prefetched. Sharing also counts when the spool evicts early, because new memory is slow |
| A gap of 0.9 s; downlink of 1.75 | 1.27, with 237 log reads on the leader | 1.38, with none | See below |
| The same; downlink of 2.5 | 1.87; 191 | 2.03; none | |
| The same; downlink of 4 | 3.1; 68 | 3.2; none | |
| A restart after 2 s; downlink of 3 | At least 2; 204 | 2.5; none | |

The live stripes take 1.25 times the feed, so the limit for a gap is the downlink less 0.25.

- **Duplicate requests.** A request that took 60 ms was repeated at the next source, and finally at the leader. On a full downlink every request takes that long. It is now
  repeated after 60 ms only if a link is spare, nothing arrives, or two rounds of replies have overtaken it, and otherwise after 1 s. By itself this gave 1.33, 2.0 and 3.06, without the leader.
- **Followers are spared.** Reading ahead uses them only while fewer than two siblings answer, since commits wait for their links. Their log reads fell from about 460 to 190.
  A sibling whose children's stripes are waiting refuses requests. That rule has no measurement.

## Wrong guess

The first version of the test put the readers on a host that the edge took for remote. The pacer then slowed them in every case, and the duplicates seemed to cost half of the rate.
They cost under a tenth; their main harm was the load on the leader.

## The cost of a byte

Real processes on four busy cores of a Xeon with AVX-512 IFMA: 12 participants catch up from the spool with a feed of 19 MB/s. Thread CPU time, in one run:

| Thread | For each byte sent | Largest parts of its profile |
|---|---|---|
| Relay worker | About 0.9 ns | Socket writes 25%, copies 14%, Poly1305 10%, SHA-256 10% |
| Participant | About 0.9 ns | Socket reads 22%, Poly1305 13%, AES 11%, copies 11%, checksums 5% |

Thirteen participants at twice 73 MB/s therefore need about 1.7 cores on each side. No part is large enough to change that. Two copies of the worker occur only
when a turn has several batches, which the full job's are too long for, so they were left.

**Huge pages for the spool were built and removed.** On the development machine they cut the first touch from 0.58 to 0.15 ns a byte, and the allocator thread's time by half.
On a new virtual machine they took 0.1 and then 1.5 ns, against 0.5 for small pages, as [an earlier entry](peak-regression.md) had found.

## A restarted edge

Between real hosts, the 13 participants on a killed edge's host fell 11 s behind, since their downlink then carried 13 feeds. They went on falling behind for about 7 s after the edge accepted logons again.

| Cause | Change |
|---|---|
| The backoff for redialing a preferred relay reaches 5 s | A local edge is redialed every 250 ms |
| A client returned only on request, which a drained relay does not send | A client takes a local edge at once, drained or not |
| The leader drained the edge for its lag during its warm-up, and gave it its children back | Reports say that it is warming up. Until then its lag does not count, it gets no children back, and it asks no remote client to return |

In `EdgeForwardingTest`, the local participant is back within 1 s of the restart.
