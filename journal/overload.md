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
