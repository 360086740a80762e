# Which replaying reader goes first

[The spool](spool.md) has since replaced this design. The replay thread, its cache, its preference among readers and
`ReplayServerTest` no longer exist.

## Problem

A reader that is more than about 1.5 s behind at the peak rate drops the live stream, and must replay faster than the
feed grows. A replay thread gave all readers equal turns. Once they together needed more than its capacity, each was
slower than the feed, and none ever left.

## Method

`bilbrook bench-release --tree paused_participants --workers 1` (last in commit 671b2d19), on an 8-core virtual machine: batches of 44,000 bytes
every 500 µs, and a pause of 3 s for all participants. The figure is the time from the end of the pause to the last
replayed batch. The load lasts 15 to 25 s beyond the pause. Each figure is one run, and the machine's speed varied: with all
readers at one position the thread sent 11 to 19 times the feed. A worker is sized for 8 such participants.

## Options

| Order | 8 readers, s | 14 readers, s | 14 readers while the load lasted |
|---|---|---|---|
| Equal turns | 3.2, 4.3 | 4.1, 8.7, 26.9, 27.3 | In two runs all became live, and in two none did |
| Three quarters of the sends to the nearest reader | 5.1 | 37.2 | None became live |
| The same for fetches | | 24.0, 26.8 | They left in pairs |
| The same, with each paced at three times the feed | 6.4 | 24.4 | They left in pairs |
| Equal turns until a reader has not gained for 3 s, then the nearest first | 4.1 | 16.8, 25.8 | All became live in one run |
| Prefer as many of the nearest as the measured capacity serves at twice the feed | 6.3 | 21.4, 27.2 | They left in threes |
| **The same, only if equal turns give under 1.2 times the feed; the last of the group gets double turns** | 4.7 | 26.0 | 8 became live in 15 s, and the others were gaining |

The runs of 4.3, 26.9, 5.1 and 37.2 s had one participant thread, and the others two.

- **A fetch costs about 1.6 sends.** Readers at one position share it. Any preference separates them, and throughput fell
  from 16 times the feed to 8 or 9. We had expected the order of the sends to be all that mattered. In the second row the
  preferred reader waited for its fetches behind everyone else's, so it gained nothing and the separation remained.
- Pacing was meant to make several readers advance together. It did not, because the others' fetches of 4 MiB left the
  cache before their few turns had read them. Such a reader now fetches 1 MiB.
- **The choice trades time for a guarantee.** Near the thread's capacity, equal turns are faster when they succeed at all.
  With a preference, the others' lag grows by a factor for each group that leaves, here from 3 s to 12 s, but it is finite
  as long as the thread can fetch and send one reader at well above the feed's rate. [Readers that fall
  behind](slow-readers.md) had rejected this on paper, for that growth.
- A firm that rereads the latest batches would always be nearest. A firm is therefore preferred only for batches beyond
  the highest that it has replayed, which in the long run is the feed's rate.
- A request that waits at the live end, or whose socket is full, would occupy a preferred position without using it, and
  leave the others with equal turns. It is not preferred while it waits. With this rule, one further run each took
  5.5 s for 8 readers and 7.0 s for 14.
- A replica serves its relays in the same order.

`ReplayServerTest` has eight readers and a thread that sends six times the feed. With equal turns none becomes live.

## A full restart at the peak rate

One run of `peak.toml` on 32 cores, with the second option, killed all replicas and named 16 of the 32 participants in a
later fault. The other 16 were live at every one-second sample, also while the backlog left at 3.2 million orders a second.
The named ones ran on two threads without CPUs of their own, fell behind during the warm-up, and never caught up under load.
Those threads were their limit, and giving them more threads than one was therefore not kept.

One run of the final version killed all replicas, disconnected four participants for 3 s, paused the leader, and paused a relay for
0.9 s. All 32 participants were live at every sample of the restart. The four, which share one thread that often waited for a CPU,
were live 8.0 s after their return, and the paused relay's 1.1 s after it resumed.

## Keys without ciphertext

A relay whose parent is behind gets keys on time and no ciphertext. The client waited 250 ms for the first key's ciphertext,
replayed that one batch, and then waited for the next. Only a later ciphertext ended that, so after the end of a load it
advanced by four batches a second. All queued keys now time out together. This was found by reading, and may be part of the
160 s in [many machines](many-machines.md); that run was not repeated.

## A paused leader

After a leader's pause of 1 s at the peak rate, acknowledgements resumed after 255 ms, but the feed's p99 in that second was
860 to 1,060 ms. A relay fetched the batches without a key from the paused replica, and waited 500 ms for the timeout. It now
asks the next replica as well after 50 ms without a reply, at most once in 2 s, so that slow replicas do not get every fetch twice.
In one run since, the outage was 216 ms and that second's p99 220 ms.

## Not built

- Replay as shared ciphertext over plain TCP. It would raise the capacity to that of the live stream.
- A cache that holds the whole lag, which at 12 s is 1 GB for each worker.
- Fetching through the parent relay. Each edge still fetches from a replica, over a link that may be the slow one.
