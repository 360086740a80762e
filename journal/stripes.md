# Stripes, and what happens when two parents are slow

## Problem

Each relay worker took the whole feed over one TCP flow. Between 8-core virtual machines a flow carries 40 to 70 MB/s
across host groups, and the peak feed is 88 MB/s. At 2 million orders a second one slow root left nobody live after 5 s.

## Design

The leader cuts each ciphertext into four stripes and adds their XOR. An edge rebuilds it from the first four. The count
follows from the edges' `parents`, so there is no setting, and two parents are the old hedging. In a prototype at 100 MB/s
to 27 hosts, completion p50 / p99 was 8 / 475 ms with 4 of 4 stripes, 6 / 36 with 4 of 5, and 7 / 68 with 4 of 6.

Keys go through every parent and not only two: they are small, and it needs no second assignment.

## What failed

The first version gave each stripe connection a queue of 4 MB and dropped what did not fit. A gap was fetched when a reader
reached it, from one source, and 250 ms later if no newer ciphertext had arrived. The guess was that parity makes gaps rare.

On 34 relay hosts, at 2 million orders a second to 150 participants, 12 of 19 edges fell behind and advanced at 10 to 15% of
the feed; the other 7 stayed at 50 ms. Ten of the 12 shared one set of inner relays. Hosts sent 113 to 836 MB/s, and the plan
had assumed 300. By reading, two slow parents drop different stripes, which leaves many gaps of a few batches, and one
reply of 2 MiB for each timeout is a tenth of the feed.

| Change | Reason |
|---|---|
| A parent keeps 128 MiB of stripes, and drops only those before the child's position | A burst costs no gap, and a slow fifth parent sends nothing stale |
| An edge that is 500 ms behind moves its position to the live end | All parents skip at the same batch, so there is one gap |
| Gaps are read ahead in parts of 1 MiB from four siblings and the followers | One flow is slower than the feed |
| Stripes are abandoned once, after 120 ms of silence | The timeout was paid for each reply |
| The planner assumes 160 MB/s out of a parent | The lower quartile was 230 |

These were made together, so their separate gains are not measured. In virtual time, with two parents at 65% of their
stripes, the edge stays under 650 ms behind.

Three levels carry 49 edges within that limit at the peak rate. For 99 edges every parent sends 220 MB/s.

## Not tried

Followers that emit stripes, and keys as datagrams.
