# The cost of an edge with its participants

## Problem

In [the full job](full-job.md), each host of 8 cores runs one forwarding edge and 12 or 13 participants at 73 MB/s each. Hosts that lost 37% of their CPU time fell seconds behind, although they were 27% idle or polling.
Every batch also waited 20 ms between its commit and its release.

## The limit

Thread CPU time on an EPYC of family 26 with `-XX:UseAVX=2` and without session tags, as on hosts that lack AVX-512 IFMA. The participants read 950 MB/s together.

| Work | ns a byte | Cores |
|---|---|---|
| Participant: SHA-256 0.65, socket read 0.18, AES 0.16, two checksums 0.13, copies 0.05 | 1.2 | 1.1 |
| Worker: the socket write, in which the kernel zeroes and copies pages | 0.35 | 0.3 |
| Tree thread and background digest, for one copy of the feed | 3 | 0.2 |
| **All, without wake-ups and the tunnel** | | **1.7** |

A batch adds 26 socket writes and as many wake-ups. On the full job's hosts, of family 25, a profile gave 3.7 cores: participants 1.3, the tunnel 1.0, workers 0.7, the spool's page faults 0.3 and the rest 0.4.
Half of the host is 4 cores, so it suffices only if the work can use all of them.

## The saturated threads

Three polling threads carried the 13 participants, and one of them five, at over half of a core. With half of its CPU time, that thread is saturated while the others poll.
This was the benchmark's layout, and not the client library's: firms are separate processes. The profile of the real hosts agreed.

The harness has a source with five sibling edges, the edge, and the benchmark's participants, as three processes. The last two share six CPUs, and are stopped together for half of the time, in periods of 10 ms on average.
It has no tunnel, and unlike steal time it stops all CPUs at once.
It is not in the repository.

## Changes

Three runs of 5 s each, alternating between the two versions, on 32 vCPUs of an EPYC of family 25. The vCPUs waited for their host for 11 to 16 s in the first repetition, and under 3 s in the others.
Times are from the commit to each delivery, in ms. The last four rows all have the new release schedule.

| With half of the CPU time | p50 | p99 | Stays live |
|---|---|---|---|
| Before | 696, 149, 48 | 1,737, 1,180, 1,196 | No: the lag grows by 0.25 s a second |
| Only the relay's threads block | 13, 15, 15 | 971, 1,163, 864 | No |
| Only a blocking thread for each participant | 9, 13, 7 | 45, 89, 43 | Yes |
| Both | 9, 8, 9 | 44, 46, 63 | Yes |
| **Both, and three workers instead of two** | 9, 8, 17 | 53, 37, 171 | Yes |

| With all of the CPU time | Before | After |
|---|---|---|
| Cores in use, polling included | 5.6, 5.4 | 2.8, 2.7 |
| p50 / p99 | 3.8 / 7.6, 3.7 / 7.1 | 2.8 / 5.3, 2.8 / 4.2 |
| Catch-up after a stop of 2 s, as a multiple of the feed's rate | 1.3, 1.6, 1.6 | 2.3, 2.3, 1.8 |

In the first repetition, the run without any stop stalled in both versions before the measurement, and is left out of the first two rows. That was not traced; the harness has no log from which to fill a gap.

- **A thread for each participant** is the whole gain in this harness. `bench-host` and `bench-load` use one for each 70 MB/s.
- **Blocking** saves about 1.5 cores of polling while a forwarding edge has its CPUs, and no latency here. On the real hosts, the tunnel's threads had waited for a CPU for 20 to 65% of the time. A worker wakes 0.2 ms before its next key.
- **A third worker** lowers the busiest one from 0.25 to 0.18 of a core, and shows no gain in latency. It stays because the real hosts' two workers were each busy for 0.37.
- **The spool is touched at the start** of a forwarding edge. Its page faults had taken 0.3 cores during the first minute of load. The harness's spool is too small to show this.
- **Participant threads sleep until their next timer,** instead of for 1 ms. That saved 7% of their CPU time, in one run on a busy machine.

One run of the full job had all of these changes, on other hosts, which had IFMA. Its edges stayed live at 30 to 41% of steal time and were 45% idle, and the spool's thread had left the profile.

**What failed.** Six participant threads still fell 0.1 to 0.4 s behind, in one run on five CPUs of a busy machine.

## The wait for the tree

Each edge reports the tail of its delays, and the leader waits for the longest, except for edges that need a whole spread target more than the median one. Two things made that 20 ms.

- **No edge could be an outlier.** Delays were clipped to a third of `max_release_delay`, which equals a wide spread target. An edge that was seconds behind reported 20 ms, and was waited for.
- **The estimate followed stalls.** It was capped at twice the median of the last 32 batches, which one stall moves. Among 86 edges, one has nearly always just stalled.

An edge now reports at most the lower quartile of 256 delays, plus a tenth of the spread target. It doubles the quartile only as far as the spread target has no room for that much jitter.
`ReleaseWaitTest` has six edges, hops of 2 ms and a target of 20 ms, in virtual time:

| One edge | Wait before, ms | After |
|---|---|---|
| Is paused for 20 ms in every 40 | 18.2 | Under 8 |
| Gets everything 80 ms late | 20.1 | Under 8 |
| Gets everything 12 ms late | It is waited for | The same: no participant leads by 1 ms |

Waiting for the 90th percentile of the edges was rejected on paper: a distant zone with few edges would be reliably last. The price of the chosen rule is that a stalling edge's own participants are more often late.

## Not built

| Option | Why not |
|---|---|
| GMAC as the session tag without IFMA | It costs 0.40 ns a byte at both ends, against 0.52 to 0.65 for SHA-256 at one, and moves the work to the workers |
| A universal hash in Java, such as VHASH | By estimate it saves 0.3 of 3.7 cores, for new cryptographic code |
| `sendfile` from a spool in shared memory | It would save the zeroing and one copy, about 0.3 cores. [An earlier test](fanout-cost.md#the-floor) found it slower at 90 KB |
| A vectorized parity | 0.01 cores |

## What stands in the way

- **Half of a real host leaves almost no slack.** After these changes it needs about 3.4 of those 4 cores without IFMA, by subtraction. Two thirds of that are the tunnel, the kernel's copies and SHA-256.
- **A forwarding edge that restarts under load** still touches its spool as the feed fills it.
- **One machine cannot give 1,000 participants a spread of 2 ms;** see [that bug](bugs/thousand-participants-miss-spread.md).
