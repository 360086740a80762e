# 4,090 gateways that never confirm exhausted a replica's heap

A model tester of the limits suspected it by reading. The project's own run on real processes, with the default heap of 1 GiB, showed it.

**Symptom.** 4,090 firms with one gateway each never confirmed an outcome, until the snapshot had 79 MiB. The leader's heap reached 1,018 MiB, and it lost the leadership in allocation stalls.
After the next leader was killed, it was elected again and exited with `OutOfMemoryError` 2 s later.

**Cause.** Each limit counted content, and the memory behind it was a multiple.

| Part | Before | Now |
|---|---|---|
| The least quota of outcomes | 32 KiB for each firm or gateway, so 124 MiB against a total of 40 | At most the total divided by the registered gateways |
| A gateway's archived or resent outcomes | Up to 2.5 times their length, and 8 times after confirmations | 1.27 and 2.5 times, plus at most 4 KiB |
| Encoding a snapshot of 64 MiB | 302 MiB allocated | Under 70 MiB |
| Encoding its file or message | Two copies, and a third in a buffer that never shrank | One |
| Receiving it | A buffer that never shrank | Freed afterwards |
| A prepared model of 4,096 gateways, of which a leader holds two or three | 144 MiB | 80 MiB. The exact margins, which the sort rarely needs, are computed from the medians |
| The resends after a failover | The first 256 KiB of every gateway at once, in the queue of a link that closes at 64 MiB | They wait while the link has 8 MiB queued |
| Replies to logons while no entry is released | No limit | 16,384. A further logon gets `UNAVAILABLE` at once |
| A clock summary that an ingress retains in an outage | Counted as about 70% of its objects | Retained encoded, and counted with its overhead |
| An ingress's unread replies | 96 MiB of content, and a pool of 32 MiB for each worker | 96 MiB of capacity, and 64 MiB for all pools |

The last four rows come from reading, and were not seen on real processes.

The same load, twice after the fix, reached a snapshot of 36 and 40 MiB. No node exited or stalled in an allocation, also when the leader was killed and returned with an empty disk.
The largest heap after a collection was 672 MiB on a replica, and 274 MiB on an ingress. All three were single runs on a busy machine, where orders took 0.3 to 5 s.

**A second exhaustion.** An independent model tester added 100,000 topics and 60 MB/s of traffic, for a snapshot of 71 MiB, and paused the leader for 1 s. Its successor exited with `OutOfMemoryError` 3 s later. Runs with 44 and 63 MiB filled the heap and stalled for up to 330 ms.
Each segment then holds the stored snapshot, the one being written with a copy for its file, and the next, beside the outcomes themselves, three models and the resends. By reading, that is over 800 MiB of live data, which leaves a concurrent collector no room.

| Change | Saves |
|---|---|
| A snapshot's file is written from its header and its state | One copy for each segment |
| Earlier snapshots, which a leader keeps for slow followers, are limited to 32 MiB | Up to four snapshots. The tester's build did not keep them yet |
| The heap may grow from 1 to 2 GiB | Nothing, but it is the only change that leaves slack. The initial heap and the soft limit are unchanged |

In one further run of that script, with two pauses, no node exited, and the replicas' heaps peaked at 966, 996 and 1,164 MiB.

`AdoptedSnapshotTest.storesSnapshotWithoutCopyingItsState` and `retainsEarlierSnapshotsOnlyWhileTheyAreSmall` failed first.

**What remains.** The first firms can fill the 40 MiB, and each further gateway may still have 256 unconfirmed orders of up to 54 bytes. So the quota counts at most 94 MiB, of which a snapshot has 78.
A snapshot still enters its connection's queue as a whole.
An ingress limits incomplete frames only for each connection, to 32 KiB and one TLS record.

**Tests.** `ReplicaMemoryTest` counts the allocated bytes. It, `OutcomeStoreTest.staysNearTotalWithLargestGatewayCount` and `LogonRetryTest` failed before the fix.
`OutcomeResendTest` and `PositionedByteQueueTest` were written after it. The buffers of the log's messages and the ingress's changes have no test of their memory.
