# The black-box acceptance check

The benchmark's checker was written together with the service, so both could share a wrong
assumption. `bilbrook acceptance` was written from the documents and the public clients alone.
It now shares [one harness](#one-harness) with the benchmark. The script `run-with-faults` no longer exists, and nothing
replaces its kernel partitions, clock steps and full file systems on separate hosts.

## Design

| Question | Choice | Rejected |
|---|---|---|
| When to check | Offline, against a fresh replay after the last fault. That also shows that history did not change | Checking live, which takes cores from the load and cannot be repeated on the same data |
| True time | One recorder process and its monotonic clock | Several hosts, whose own synchronization would be under test |
| Threshold for every pair | Each two gateways at equal keys, plus each pair against key order | Sampling |

A record of 49.8 million submitted orders, 17.9 million of them in the feed, was checked in 22 s on
eight busy cores.

## What it found

| Finding | Evidence | Resolution |
|---|---|---|
| True time was violated when market time was 29 ms behind all gateways | Separate hosts, seed 240913527: 99 orders, the first of them 19 ms beyond their bounds, at the start of the load and after a restart of all replicas. On one host, `--common-offset-us 29000` reproduced it in one of two runs | Service: until the common offset is known, bounds cover both the gateways' time and market time |
| The same, 2 s after a restart of all nodes, despite that fix | Seed 156780686 with `--common-offset-us 29000`, in two of three runs: 20 orders, the first of them 9 ms beyond their bounds, and one conflict of bounds | Service: a bound also covers both times while the gateway's bracket is wider than `max_window`. Three runs with that seed then passed, which is weak evidence for a failure that depends on timing |
| Deliveries 2,018 and 2,019 µs after the release time were marked on time | Seed 55992177. The client allowed 1.25 times the target, which only the protocol page said | Client: the limit is the target |
| Neighbours were in the unlikelier order, with probabilities such as 0.49999967 | 167 of 17.9 million orders | The promise now states its resolution of 0.01 ns, and the check follows it |

The first was invisible on one host, where market time and the gateways' time are the same clock.

## Client and clock faults

The first version failed only nodes. Adding restarts of gateways and participants, clock steps and
faults that overlap a recovery found four more defects within about 40 runs of a minute. Before that
addition, 15 runs of the same build had passed.

| Finding | Evidence | Resolution |
|---|---|---|
| A participant that resumed while a wiped replica caught up got old batches again | Seed 281466384: batch 40 instead of 1514. Seed 588124709 with `--faults KILL_ALL_AND_WIPE,CLIENT,CLOCK`: 349 instead of 1380 | `d4df44d`: the search by sequence number allows for a growing log, and the client checks its first batch |
| A declared bound saturated at 2.147 s | Seed 299347018: an ingress died during a 16 s outage of the replicas. The handed-over orders were acknowledged up to 15.8 s after their true time, 1,162 of them against true time | `b70f331`: resent orders older than 500 ms are refused |
| A resent order was judged by the bound of the frame that resent it | Seed 945110875: one order, stamped while its clock was 37 s ahead and said so, was resent 37 s later and got a bound of 62 ms. Three runs with frequent steps of up to 3 ms did not show it | `20de9ef`: a frame reports the bound under which its orders were stamped |
| After a restart of all replicas, the first model could be empty | 213,000 orders of the backlog were ordered under the default entry, so two flagged clocks had no penalty. Three of about 14 runs with such restarts failed `CLOCK_FLAG` | `47d8b2f`: a leader starts from the last logged model. A clock that degrades during the outage still has no penalty in the backlog (seed 571045191, 8 s of orders) |

Of 18 runs of `9f89d77`, which has all four fixes, two failed `CLOCK_FLAG` in that remaining way (the
other is seed 234101194, with three clocks). The check was left as it is. `1850e11` applies flags
within a backlog, and no run has failed in that way since.

A gateway's record is one pair of files for each of its clients. The payload includes the client's
index, so a discarded order cannot pass for its successor's order of the same number.

## Revocation, rate limits, full disks and tampering

These promises had only tests that were written with the service. Each now has a check from outside.

| Promise | Choice | Rejected |
|---|---|---|
| Rate limit | An order is admitted between its true time and its outcome. Running minima over both give an upper and a lower limit that hold for every interval, whatever the delays | Counting orders in each second, which a backlog breaks in both directions |
| Revocation | The firm's payload is its true time, and the feed is the evidence. New clients try every endpoint until the end, so restored disks and restarted nodes are covered | Judging by outcomes, which a revocation cuts off |
| Full disk | A high `reserved_space_bytes` and one `fallocate` file. `run-with-faults` also fills a dedicated file system completely | A loop device, which needs root |
| Tampering | A proxy with a second feed session, written from the protocol page. It delays a ciphertext until it has the key, and encrypts an altered batch | Only flipping bits, which AES-GCM alone detects |
| No firm is reliably first | At most 90% for each pair on one thread, polled in random order. The limit was set before the first run | Pairs across threads, which measure the scheduler |
| A failover refuses nothing | Figures for each fault, with an interval without a fault as the control | A violation, since a host's stall also refuses orders |
| Faults on separate hosts | Every host derives the schedule from one seed | A controller with remote shells, which a partition also cuts off |

The new events are in a file of their own, so records of release 0.1.0 can still be checked.

| Finding | Evidence | Resolution |
|---|---|---|
| A holder of the batch key could forge a live batch | Seed 915294875: all 32 forged batches were delivered | `748b9ff`: the key carries the ciphertext's digest |
| Orders were 2.5 ms early with a bound of 34 µs | Seed 723303558, 100 orders against true time; seed 791988554, 2,764. Each had a clock that stepped away and back within 35 ms, on a host so overloaded that no probe fell in between | `c04142c`: such a frame is refused |
| A model's threshold was 5e-9 too low | Seed 185894007, two models | `c04142c`: the published threshold has a margin |
| An honest clock with wide jitter was flagged as backdating, and stayed so for over 15 s | Seeds 398119141 and 366584947, at 200,000 orders a second on 8 cores | `94c7b7f` |
| A gateway got a new burst at every ingress worker, so moving could multiply its rate | Seed 490735243 | `4efa5f7`: a worker charges what the gateway sent elsewhere |
| Orders were acknowledged 37 s from true time with a bound of 80 to 117 ms | Seeds 892932786 and 731095180. A clock without a reported bound was 37 s ahead during an outage of about that length, so the resent stamps fell into the open window | `65d591e`: the client refuses a backlog that spans a step |
| After a restart of all nodes, the ingresses were ready 18 s after the replicas | Seed 892932786, 600 gateways on 8 cores. An ingress's TLS handshake with a replica timed out after 10 s | Not fixed |

The 37 s case first showed only as `LATE_MARK`, because no later order followed. The first guess, that
something held a future stamp, was wrong. Three reproductions with a stalled client or a paused ingress were
refused correctly. Killing the ingress, with a step of 4.5 or 6 s, gave 28 wrong acknowledgements at
`c6352f1`, and none at `65d591e`.

All but the first and the third needed a host that was far overloaded. The earlier runs on small hosts had
at most 50,000 orders a second.

## The peak rate

Seven gateway threads offer 2 million orders a second, and the checker needs no special mode: a run of
70 s took 112 s in all, including set-up, replay, `verify` and the check. Earlier the replica faults waited
until every replica was ready. At this rate a wiped replica backfills for about as long as the log is
old, so the 20 s trial had three replica faults. Now only disk faults wait, which also lets the other
faults hit a recovery.

That has a cost: `--faults TERMINATE` is no longer a strict rolling restart. With the waits, three runs
of 60 s at 20,000 orders a second on 6 cores refused 14, 18 and 40 orders. Without them, one run of 90 s
on 8 cores refused 25,555.

## The check of `65d591e`

The 71 runs had no violation; [the totals](#results-of-release-010) are below. Three results need an explanation.

**Two of five disks failed `verify` after a run on separate hosts.** Both had been replaced by an unsynced
`cp -a` 55 s before a power loss. One of them had already noticed a damaged segment during a replay. The disks
were deleted before anyone looked, so the cause is inferred. A deliberate unsynced copy followed by a power
loss also left a damaged log, which the replica repaired from its peers. With a `sync` in the script, the same
seed passed on all five disks, of which one had been restored before the power loss.

**Fewer orders are acknowledged at the peak rate under overlapping faults:** 43% and 37% with three replicas
and 22% with five, against 61% with either at `79d16ef`. The run with 37% had no proxy and no revocation, so those are not
the cause. The seeds differ and the two commits were not run alternately, so a regression is likely but not shown.

**A leader's failure refused 0.8 to 2.4 million orders at the peak rate,** in one run with one fault of each
kind. Whether the recorder's load, the topology or the restarting node's start causes that is not known.

## Wrong guesses in the checker

`CLOCK_FLAG` first allowed 5 s of trading for a flag to clear, a figure that no document gave. Most runs
failed it. In two records the penalty decayed steadily, and all 12 flags cleared after 2.4 to 8.4 s,
because the jitter estimate forgets gradually. The limit is now 15 s, and the report gives the maximum.

The checker needs market time to judge release times, and first inferred it from every order's
corrected time and bound. Across hosts that gave 873 early releases and 25 missing late marks in one
run (seed 880047222), the first of them by 10 to 350 µs. A reported bound holds around the gateways'
time source, and the service's estimate of that source's offset has its own error. Only a gateway
that reports no bound gets one around market time. With those gateways alone, the same record has no
violation, and the record of the first finding keeps all 99. On one host without an offset, every
gateway is still used.

`RATE_LIMIT` was wrong twice. It first ignored the orders that a fenced client had sent and the log had
discarded, which still count against the limit (seed 245191276). After `4efa5f7` it allowed no burst on a
return to an ingress, but the promise is one burst for each worker in use, and a gateway spent both within
about a second (seed 441104504). It now allows one burst for each ingress process in an interval. A burst
for each move would be simpler, but passes the defect that `4efa5f7` fixed.

## Results of release 0.1.0

All 71 runs are of commit `65d591e`, on virtual machines with AMD EPYC vCPUs. Of 753,389,488 orders,
440,450,516 were acknowledged and all others refused. There were 1,151 faults of nodes, disks and
networks, 4,322 of clients and 4,493 of ciphertexts, and **no violation in any record**. Unless faults come
one at a time, they overlap, and the cluster is down or recovering for much of a run.

| Cluster | Runs | Seeds | Offered a second | Submitted | Acknowledged | Late deliveries |
|---|---|---|---|---|---|---|
| 32 cores, 3 replicas | 2 | 441149013, 429941123 | 2,000,000 | 201,168,874 | 80,859,733 | 30%, 20% |
| 32 cores, 5 replicas | 1 | 426857917 | 2,000,000 | 82,237,661 | 17,748,639 | 36% |
| 32 cores, `--one-at-a-time` | 1 | 345615799 | 2,000,000 | 207,223,278 | 195,574,718 | 15% |
| Separate hosts, 3 replicas | 2 | 220789867, 834417702 | 50,000 | 22,640,777 | 20,607,451 | 69%, 80% |
| Separate hosts, 5 replicas | 2 | 110162056, twice | 50,000 | 21,530,894 | 18,878,065 | 67%, 76% |
| 8 cores; 13 runs with 5 replicas, 14 with a common offset | 53 | Random | 20,000 to 200,000 | 191,430,688 | 80,861,290 | 46% |
| 8 cores, `--one-at-a-time` | 10 | Random | 20,000 | 27,157,316 | 25,920,620 | 13% |

The 32-core runs have `--gateways 600 --gateway-threads 7 --workers 3`, and 55 to 105 s of load. On
separate hosts, one 8-core host drove 120 gateways for about three to five minutes, and each replica had
its own, some shared with an ingress or a relay. Steal time was at most 4% in the runs on one host.

| Fault | One host | Separate hosts, counting each node |
|---|---|---|
| Kill: a minority of replicas; an ingress; a relay | 57; 68; 72 | 4; 10; 8 |
| SIGTERM: the same | 91; 80; 56 | 15; 10; 10 |
| Pause: the same | 59; 74; 63 | 16; 12; 12 |
| Kill: all replicas; the same with a minority wiped; every node | 49; 37; 49 | 8 times all replicas |
| Wiped disk: replicas; a relay | 32; 54 | 8; 32 |
| Old disk; full disk | 34; 9 | 6; 15 |
| Power loss, which drops unsynced writes | | 18, three times of all replicas |
| Partition: a host; one link; one direction | | 14; 17; 30 |
| A replica host's clock steps by 2 s, and back | | 22 |

Gateways and the publisher restarted 1,636 times and were fenced 1,592 times. Participants paused 527 times
and restarted 567 times. There were 59 revocations and 2,236 forged batches.

### Refusals after single faults

Each count covers the fault and the node's restart on the same host. The number of faults is in brackets.

| Fault | 2,000,000 a second, 32 cores | 20,000 a second, 8 cores |
|---|---|---|
| Leader killed | 2,433,075 (1) | 1 (5) |
| Leader paused | 815,305 (1) | 0 (5) |
| Leader stopped with SIGTERM | 809 (1) | 18 (18) |
| One of two ingresses killed | 7,325,049 (1) | 88 (5) |
| The same, paused | 127,070 (1) | 29 (5) |
| The same, stopped with SIGTERM | 0 (1) | 414 (19) |
| Any fault of a follower or a relay | 8 (6) | 38 (52) |
| The start of the load | 849,172 (1) | 987 (10) |
| No fault | 0 (1) | 403 (23) |

At the peak rate nearly all were `OVERLOADED`, and at the low rate all were `WINDOW_CLOSED`. The tool's peak load leaves that host
little capacity for a catch-up. [The benchmark's](../docs/reference/performance.md) failovers at the same rate refuse almost nothing.

### Limits of these runs

- **The peak rate does not hold under overlapping faults.** The median second with orders had 0.8 to
  1.0 million with 3 replicas, and 88,000 with 5. All replicas share one disk.
- **A restarted ingress can be slow to return when its host is short of cores.** With 600 gateways
  reconnecting on the same 8 cores, the slowest outcome of a run took 36 to 97 s. The ingress's own TLS
  handshakes with the replicas can time out. On 32 cores it took at most 23 s.
- **Two disks failed `verify`,** after the first run with five hosts; all others passed. `run-with-faults` had
  restored both from a copy that it had not synced, 55 s before a power loss. The fix was to sync the copy.
- **They do not show that the spread target holds across hosts,** or for more than 13 participants; see
  [late marks](../docs/concepts/release.md#the-late-mark).
- In 161 of 2,580,469 batches, deliveries marked on time were more than 2 ms apart, at most 2,684 µs. The
  late mark counts from the release time, and path compensation can deliver before it.
- In the most uneven pair of any run, one participant was ahead in 77% of the batches.
- Flagging a degraded clock took up to 1.5 s of trading, and clearing it up to 4.7 s. No order was refused as
  `CLOCK_OUT_OF_RANGE` in the 11 runs without clock faults.

## One harness

The tool had its own clients, clocks, launcher, fault injector, record format and checker: 4,900 lines beside the
benchmark's. Each checker missed what the other caught, and both passed six planted bugs ([checker](checker.md)). It
now draws a load and faults for the benchmark's load generator and fault injector, and stores the benchmark's recordings.

| Option | Why not |
|---|---|
| Faults as a scenario's static list | A disk fault must wait until every replica is ready, or it destroys a majority. Restarts took 3 to 15 s, depending on the host's load |
| Every exact check in `bench` too | Its definitions have tolerances, and its scenarios may contain false bounds and unequal paths |

What changed with it:

- An order's true time is its scheduled time, not that of its submission. A stall of the load process therefore gives
  late orders, which the service must refuse.
- Four gateways and one participant use the threaded clients.
- An old disk ends at the commit position of its image. The earlier copy of a paused process also had the uncommitted tail,
  which only the simulations now cover.
- Ciphertexts are altered between the socket and the client, not in a proxy, so the message framing stays intact as before.
- An acknowledgement may precede the release time by the relay's clock bound, as in the benchmark. That bound is 0 on one host.

## Results before release 0.2.0

These runs shared a few cores of a busy host, so they show behaviour and no timing. None had a violation. They do not
cover the peak rate or separate hosts.

| Commit | Replicas | Seconds | Seed | Submitted | Acknowledged | Note |
|---|---|---|---|---|---|---|
| `a4e788e` | 3 | 40 | 2 | 503,655 | 393,543 | A defect of the tool disabled early requests and forgeries |
| `a4e788e` | 5 | 60 | 4 | 459,146 | 339,244 | The same |
| `bfdd3e7` | 3 | 70 | 613510439 | 880,658 | 733,515 | With datagrams, partitions, delays and packet loss |
| `532c7f3` | 3 | 60 | 667496615 | 753,098 | 295,731 | Three restarts of all replicas |
| `532c7f3` | 5 | 40 | 550900271 | 228,180 | 174,031 | `--one-at-a-time`, two faults |
| `532c7f3` | 3 | 60 | 667496615 | 719,663 | 2,061 | Void: it shared 8 cores with the next run |
| `532c7f3` | 5 | 60 | 359268732 | 744,614 | 100,863 | Void |
| `532c7f3` | 5 | 50 | 105828836 | 616,438 | 25,287 | Void: five replicas took about 19 s to restart on 8 cores |

Operator mistakes were tried on real processes: `log restore` and `log create` on a running replica, a stale copy of
another replica's directory, `log create` on two replicas, and restores of one replica, of two, and from different
backups. Each was refused or repaired, or halted trading with a changed history that the clients reported. The log,
backup, recording and credentials of `e8c3041` opened after a kill.

Two findings came from the benchmark's use of the same checker:

| Finding | Resolution |
|---|---|
| `late_accepted` for 45,447 orders on separate hosts, and in simulation seed 5265 | `dff3682` refuses orders below the horizon |
| With separate clocks and one-way link delays, market time started several milliseconds ahead of true time. The healthy gateways' median bound ratio was 131, with 93,570 inversions of reported bounds and 3 false flags | Not fixed: market time closes the offset at 5 ppm. Since `cb48806` the checker measures market time. The full scenario was not repeated |
