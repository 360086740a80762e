# Refusing under overload, but not during a failover

## Problem

An ingress retains every order until the leader has committed it. Two requirements pull against each
other. A leader failover must refuse nothing, so the buffer must hold seconds of peak load. Sustained
overload must end in explicit refusals and recover within a second, so the backlog must stay well
under a second. A limit on bytes alone cannot do both: 192 MiB is 2 to 3 s of one node's peak load.

## Options

The figures come from the simulated test `boundsDelayAtTwiceTheSustainableLoad` unless noted: one
gateway offers 26 MB/s over a path that carries 13 MB/s, beside a light gateway, for 3 s.

| Rule | Light gateway's worst latency | Light gateway's refusals |
|---|---|---|
| Admitted share falls linearly to 0 between 250 and 500 ms of backlog age | 655 ms | 271 |
| **Admitted share is (250 ms / age)³** | 581 ms | 0 |

The age of the oldest unresolved fragment responds late: it keeps rising while the old backlog
drains, whatever is admitted now. The linear rule therefore overshot to a share of 0 and refused the
light gateway too. The cubic rule never reaches 0.

The first version shed from 400 ms on, and only after a full second in which the leader had resolved
something every 100 ms. On a real cluster whose leader had collapsed to 1.1M orders/s under a load of
2M, acknowledgements took 3.9 s at the median. The likely cause is that an overloaded leader resolves
in bursts, and each gap restarted that second. Now a gap counts only if it lasts 200 ms while a
fragment is waiting.

## Choice

- Age counts only while the leader makes progress. A gap of 200 ms or a change of leader suspends the
  rule for 3 s, which covers the catch-up.
- Memory always counts: the admitted share falls from 1 to 0 between half of `max_retained_bytes` and
  all of it.
- The share becomes a max-min fair byte limit for each gateway in each 10 ms period, so the heaviest
  are refused first.
- While the backlog is older than 50 ms, frame intervals are five times as long. The leader's work
  depends on runs as well as orders. In four runs at peak on an oversubscribed machine it fell behind
  and never caught up, although most orders were refused: each refused frame was still a run.
- A refusal must be logged too, and its run takes 56 bytes. Refusals for overload are therefore
  counted, and become one run for each gateway every 10 ms, or when the buffer has room again. The ingress keeps reading, so watermarks,
  probes and liveness continue. Only publishers, which are never refused, get backpressure.

## One rule in place of these

The rules above and below had six thresholds on the backlog's age, and still refused orders whenever a catch-up took more
than 3 s. They are replaced by one question: how much of the backlog did load cause? That part is what was admitted above
the highest rate that the leader has recently resolved. A fault at a steady load adds nothing to it, however long the
backlog takes to drain. When it exceeds 250 ms, the worker admits the rate that is being resolved, scaled to bring the
backlog to that target, until the backlog is half of it. [A controller of the queue](overload-control.md) has since replaced that scaling.

| In virtual time | Before | Now |
|---|---|---|
| A 2.5 s outage at 62% of the capacity: refused | 10,058 | 0 |
| One ingress flooded: a light gateway of the other is refused | Yes | No |

CoDel's own test, a delay above the target that has not fallen for an interval, was not built. A slow leader or link looks
the same to it as overload, and one interval of a tenfold surge already queues a second of work.

## A tenfold surge

`scenarios/overload.toml` offers 20 million orders a second for 2 s, seven to nine times what the
service took in these runs. One run for each rule on 32 cores:

| Rule | Longest wait for an acknowledgement | Backlog gone after the surge | Result |
|---|---|---|---|
| Age only | 11 s | Never; the harness stalled with 34 million orders outstanding | Void, 96.7% submitted |
| Age, or backlog over resolution rate | 1.6 s | In the third second | Void, 98.5% submitted |
| The same, and a frame's excess is carried over | 0.96 s | In the first second | Exit 0, 99.1% submitted |

The leader's merge and the checker also became faster between the first two runs.

- **The age responds too late.** By the time it reaches 250 ms, a tenfold surge has queued 2.5 s of
  work. The backlog's length divided by the recent resolution rate shows that at once. In
  `boundsDelayAtTenTimesTheSustainableLoad` it took the light gateway's worst latency from 2,690 to
  701 ms, and its refusals from 597 to 0.
- **The limit leaked.** A gateway's first frame in each period was always admitted, and under a
  backlog that frame holds the whole period's orders. So 600 gateways got 4 to 6 million orders a
  second through at any share. One heavy gateway, as in the earlier tests, cannot show that. In
  `boundsDelayWhenManyGatewaysOverloadTheService` the latency was 2,760 ms with the leak.
- Orders go unsubmitted when the busiest gateway's 128 MiB buffer fills, after about 1 s at its 2.9
  million orders a second. To leave more margin, the estimate's share now falls with the sixth power
  instead of the third. That was not measured at this rate.
