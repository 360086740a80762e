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
