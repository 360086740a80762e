# Simulating the whole system

## Problem

The log, order entry, the relay tree and market time each had a seeded simulation, with a script or a
perfect stub in place of their neighbours. All of them passed, as did the fault scenario on real
processes. None could show a bug that needs two parts at once, and real processes on one machine
share one clock.

## Design

`SystemSimulationTest` runs the production state machines of every node and client on one thread,
wired as the `*Service` classes wire them, with one simulated network for each production thread.
Each host has its own monotonic clock (offset and drift) and real-time clock, and runs the real time
synchronizer. A seed selects one of three topologies, the step (50 to 400 µs), the socket buffer
length and a subset of the faults in `FaultInjector`. It injects three rounds of one to six faults,
with a repair after each round.

`FeedChecker` compares what the clients receive with a ledger of the submitted orders, and with the
commits that any replica's log has delivered. After a repair, trading must resume within 5 s, and at
the end there must be 100 ms without a refusal or a late delivery. A last participant then replays
the whole feed from disk.

| Option | Result |
|---|---|
| Assertions inside listeners | The transport catches a handler's exception and closes the connection, which looks like a fault. Violations are collected instead |
| Default buffer sizes | 128 MiB of direct memory for each started node exhausted 4 GiB within 24 seeds. The runs use the smallest that the settings allow |
| Independent faults only, to catch a missing recovery gate | 60 seeds showed no changed commit. It takes a lagging minority, a replaced disk and the loss of the rest in that order, so that sequence is now one fault |

## Bugs found

The first 1,725 seeds had six failures (bugs 1 to 3). After those fixes and with more kinds of fault,
one of 3,031 failed (bug 4), and one of the next 2,092 (bug 5). None lost or reordered an order. Each bug has a case in
`RestartWatermarkTest`, `TimeSynchronizerTest` or `FeedFaultTest` that fails without its fix,
because a seed stops reproducing a bug when anything
changes the random draws.

1. **A leader without market time stalled the market** (five seeds). A restarted replica can win an
   election before its clock is synchronized. It computed the end of the release hold-off from that
   clock, which shows the host's time with a bound of 1 s. So nothing was released for 2 s plus the
   host clock's error, 21 s in one seed. By the same code, a host clock more than 2 s behind would
   have skipped the hold-off, which protects the predecessor's release times. The hold-off now starts
   when the clock is synchronized.
2. **A restarted relay took 0 for the released watermark** before it had heard from any leader,
   because its "last batch sent" started at 0 and "unknown" is -1.
3. **A participant was stopped for good with `BEYOND_END` at a valid position** (one seed, together
   with bug 2). The relay looked the position up under an old watermark, a leader appeared while the
   lookup was in flight, and the relay then judged the result to be current. It now records whether
   the watermark was current when the lookup started.
4. **One wrong host clock could set market time after a full restart.** With the third replica down
   and no surviving node, market time started on the earlier of two host clocks. The leader then
   stepped it to the last logged slot, which left it 3.95 s behind, and every order was refused with
   `CLOCK_OUT_OF_RANGE`; slewing at 100 ppm would have taken 11 hours. It now waits until the
   reachable hosts determine the median to within 5 ms. That costs nothing in automatic recovery,
   for which the log needs all replicas anyway.
5. **The release thread could fall behind for good.** It took one event in each duty cycle, and a
   batch makes two. In a run with 400 µs cycles, about 280 committed records stayed unreleased and
   every delivery was late for the last 4 s. A real thread needs to be starved of CPU for this. It now
   takes up to four events. The cause is inferred from the code and a direct test (1,006 of 2,000
   batches behind), because other changes had stopped that seed from reproducing.

A wrong guess: stepping the clocks of *all* replica hosts by up to 40 s failed 39 of 2,092 seeds, with
every order refused after the next restart of all replicas. That is the documented behaviour, since
their median defines market time, so this fault is limited to 2 ms. The service has no defence against
a majority of wrong replica clocks at a restart.

With all five fixes, 12,060 seeds passed and none failed. A seed costs about 0.38 s of CPU. 200 seeds
took 68 s on two cores of a busy machine, so the default was 120. 

A later seed stopped a participant with `BEYOND_END` at a valid position again. A relay waited 250 ms
before that answer, which outlasts the 200 ms for which it trusts its last heartbeat. But a root relay
keeps sending heartbeats for its own 200 ms after losing the leader, so each level adds to the age of
a watermark that counts as current. The wait is now 750 ms, for three levels.

A later search, with ingress drains and a changed release path, failed 11 of 4,000 seeds; in each, refusals or late
deliveries never ended. The reports that were read had root relays, 400 µs cycles and all participants on one relay
worker, and the one seed that was traced had only late deliveries. A key waited for its ciphertext round, which took one
duty cycle for each subscriber, while the leader's schedule counted only the time in the sends. The round of a due key now
ends in one cycle (`finishesCiphertextRoundOfDueKeyInOneDutyCycle`). After that, 2,000 seeds passed.

At 0.3% of the seeds, 120 would miss such a bug two times in three, so the default is now 300. With the planted bugs,
that takes 63 to 75 s on 8 cores.

## Planted bugs

Each is a decorator in the test tree, and `catchesPlantedBug` requires the matching violation.

| Bug | Violation | Seeds of 100 that showed it |
|---|---|---|
| Acknowledge before commit | `ACKNOWLEDGED_BEFORE_COMMIT` | 100 |
| Acknowledge before release | `REVEALED_BEFORE_RELEASE` | 100 |
| Key before commit | `DELIVERED_BEFORE_COMMIT` | 99 |
| No deduplication by a new leader | `DUPLICATE_ORDER` | 4 |
| No recovery gate | `COMMITTED_ENTRY_CHANGED` | 2 |

The last two rates say how many seeds a bug of that depth needs: hundreds, not tens.

For a while the three deepest bugs drew only the faults that expose them, to save time. That hid a loss of power. With the
ordinary faults, seeds 0 to 299 showed the missing deduplication 20 times, the missing fsync 18 times, and the missing
recovery gate **never**. Ingresses and relays now report the commits that they have seen, and that second defence kept the
stale majority from electing a leader. The fault for this case now restarts those hosts and the gateways half of the time,
and waits 1.2 s instead of 0.5 s, since those elections took longer than that. Every bug draws the ordinary faults again.

## Not covered

TLS, real threads, changes of the firm registry, retention, overload and flipped bits; other tests
have them. The load is about 1,500 orders a second from five gateways. A gateway whose clock has once
left its reported bound is exempt from the true-time check for the rest of the run, although the
promise exempts it only until it is flagged. Published probabilities are not checked here. The early
release check takes the latest market time of any synchronized node, so it tolerates their disagreement.

## Production wiring, small limits and lasting faults

The simulation wired its nodes itself, required progress only after every repair, and never had enough
orders in flight to meet a limit. It now starts nodes through their service classes, except the log's
threads and the control service. Each seed draws its limits, one in eight has surges of 1 MB against
1 MiB of retained memory, and half leave one node faulty and require trading.

| Found | By |
|---|---|
| Gateways retried only an ingress that heard the replicas but could not reach them | The lasting fault, 1 of 120 seeds |
| A throttled ingress stalled the whole market | The lasting fault, 1 of 120 seeds |
| An ingress that had lost only the leader kept its gateways | A scripted run |
| After a surge, reused fragment buffers kept their capacity, which counted as retained memory, and a light load was refused as `OVERLOADED` for good | Small limits, 1 of 300 seeds |

One false alarm: the checks took the latest clock of any node for market time. A relay that had started
behind a delay was 1.4 ms ahead and doubtful, so another relay's punctual delivery seemed late. Doubtful
nodes no longer count, which also makes the check for early release stricter.
