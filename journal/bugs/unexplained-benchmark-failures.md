# Open: failures of benchmark runs without a known cause

Each was seen once, on real processes of 0.2.0 or earlier, and the last of 0.4.0. None has been reproduced, so none has a test.

| Failure | Record | Attempts |
|---|---|---|
| `PlantedBugTest` had every order refused as `CLOCK_OUT_OF_RANGE` | market-offset.md | See below |
| Ten minutes at the peak rate ended seconds behind | slow-readers.md | Twenty minutes of `soak.toml` on 0.3.0 did not repeat it. Replay could starve (bug-replay-starves-under-compensation.md), but that is not shown to be the cause |
| One path collapsed with datagrams, and did not recover | datagram-frames.md | See below |
| The load generator's warm-up hung for 115 s, and a load process ended with "closed by peer" | distributed-load.md | 40 warm-ups of `peak.toml` on an overloaded host all passed. Two races that can end a load process were fixed earlier |
| Five participants stayed late for 50 s on saturated cores, while market time moved by 2.7 ms | record-check-0.4.0.md | None |

We ran the first one's market on the estimator of 0.2.0, in virtual time. Every order was refused in 0 of 100 seeds with first echoes
up to 3 s late, in 0 of 100 with market time up to 500 ppm off, and in 14 of 100 with the leader's UTC offset wrong by up to 20 ms.
That points to bug-market-time-starts-off.md.

In the system simulation we also stopped or paused the replicas, a majority of them, the ingresses, the gateways or every host for 27 to 300 s, with market time 50 ms
from UTC and slewing. All 12 cases traded again. Only the pause of every host refused orders as `CLOCK_OUT_OF_RANGE` afterwards: two, in its first 5 ms. It also
[flagged good clocks](long-pause-flags-good-clocks.md).

For the path, we limited one simulated gateway's link to 200, 250 and 400 kB/s, dropped 0, 2, 20 or 100% of its datagrams, and raised its 2,000
orders a second sixfold for 200 ms. All 12 cases recovered without a reconnection. On the narrowest link that took up to 3 s without loss, and up to 2 s
with it. The simulated stream has no loss or congestion control, so a collapse of TCP itself is not covered.

There is no expected-failure test. Without a trigger or a cause, a test could only inject the symptom, and would then fail whatever the service did.

Outside the benchmark, a model tester saw a follower of 0.5.0 under a leader of 0.4.0 refuse connections for 90 s after a SIGSTOP and a SIGCONT, once in eight runs. Its log was not kept.
