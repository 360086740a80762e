# How often gateways send frames

## Problem

An order waits for its gateway's next frame, and a slot waits for the last gateway's frame. The
window stage therefore takes about one frame interval, plus one slot, plus the transit time. Every
frame and reply costs a system call and a TLS record at each end, so 600 gateways at 1 ms cost more
than ten cores.

All figures are from single runs of 10 to 12 s on a 32-vCPU virtual machine that was compiling and
testing at the same time (load average 35 to 100). Medians are informative; tails mostly show that
noise. "Window" is the age of a slot's start when one worker closes it.

## What a frame costs

A profile of a saturated worker at `peak.toml` gave about 9 µs for each frame, including its quarter
of a reply: 60% kernel, 21% TLS, 5% clock estimator, 5% ingress logic and 3% transport. The first
guess was 6 µs. Only fewer messages can save much.

## The interval at peak

| Rule | Interval | Frames a second | Window p50 of the workers |
|---|---|---|---|
| 100,000 frames a second for each of 5 workers | 1.25 ms | 481,000 | 2.9 to 7.7 ms |
| **The same, stretched until a worker is 70% busy** | up to 2.1 ms | 389,000 | 2.2 to 2.8 ms |
| 40,000 frames a second for each of 6 workers | 2.5 ms | 250,000 | 4.3 to 4.6 ms |

The shortest interval was the slowest. A saturated worker takes milliseconds for one pass over its
sockets, and a watermark is then up to two passes old. The right interval depends on the hardware
and its neighbours, so the worker measures its own busy time and adjusts every 100 ms. In the last
row the leader was overloaded for another reason, which may have added to the window.

With today's default of 60,000 frames a second and 5 workers, the interval was up to 2.6 ms, and the
leader measured the whole window stage at 4.0 ms (p50) and 11 ms (p99). The budget of 2 ms at p99 is
missed. A slot waits for the slowest of 11 threads, and the load threads alone sent their frames 2 ms
late at p99.

Other choices, which were reasoned and not measured alone:

- **Random, fixed phases.** Aligning all frames to the slot boundary would hide the slot's length.
  But they would arrive as one burst that lasts 70% of the interval, which is longer than the slot,
  and every probe would wait in a queue.
- **A distant or noisy gateway sends more often,** by its excess transit time, so that it does not
  set the window for everyone.
- **Replies follow frames,** every fourth at peak. That spreads them evenly with no timer.
- **A frame above 1,024 bytes is followed by a short one,** and long outcomes are written after their
  timestamp. Otherwise the time to encrypt and copy them would look like path asymmetry, for exactly
  the busiest gateways.

## Idle gateways

`quiet.toml`: 600 gateways on one load thread and two workers, 300 orders a second.

| Rule | Frames and replies a second | Window p50 | Healthy orders refused |
|---|---|---|---|
| Idle gateways send at once; slots wait 2.1 ms for them | 42,000 and 36,000 | 2.9 ms | 1.5% |
| All gateways send periodically | 41,000 and 40,000 (200,000 frames requested) | 19 ms | 0 |
| **Idle gateways send at once; slots wait 4.1 ms for them** | 34,000 and 29,000 | 4.9 ms | 0 |

The allowance of 2.1 ms was shorter than a busy host's delays. Periodic frames refuse nothing, but
one thread cannot send them. That run also showed a feedback loop: replies were paced by time, so a
host that fell behind got a reply to every frame and fell further behind. They are now paced by
frame count.

That idle mode was used only where most gateways had no orders at all. The next section replaced it.

## Light gateways send on demand

In `fanout.toml` nearly every gateway has an order in each quarter of a second, so none was idle. Two
workers then asked 600 gateways for a frame every 5 ms or more, four fifths of them empty, and the window
took 10 to 12 ms at p50.

Now each gateway has its own mode. For a window W, a periodic gateway costs 1/W frames a second. One on
demand sends W minus two slacks after an order, and costs about 1/(linger + 1/rate). The worker bisects
for the smallest W that fits its budget. A gateway goes on demand only if that halves its cost, and never
if it has more than 1/150 of the worker's orders. At the peak rate no gateway qualifies.

| `fanout.toml` for 8 s without faults, one run each | Frames a second | Window p50 / p99, ms | Refused | Gain |
|---|---|---|---|---|
| On demand | 68,000 | 9.2 / 16 | 0.004% | 0.83 |
| And a new phase when the interval grows, and pinned threads | 73,000 | 2.9 / 5.7 | 0 | 0.97 |

The first row was a surprise. When 300 gateways moved from a 3 ms interval to 20 ms they kept their
phases, so all their frames came in one burst of 3 ms. That saturated the worker in bursts, and left 17 ms
in which no overdue frame could reveal a stall. A unit test failed for the same reason; it had passed by
luck before. The two changes of the second row were not measured apart.

`quiet.toml` then showed two flaws, with a window of 12 to 15 ms at p50. In a market of 300 orders a
second one order was 1/150 of a worker's, so dozens of gateways were periodic. And when the one load thread
saturated, the interval grew beyond 7 ms, where idle frames no longer halved the cost: all gateways became
periodic, and the thread stayed saturated. A busy gateway now needs 8 orders a second, and the saving is
judged on the frames that orders cause.

## Replies in bursts

A reply used to follow the fourth frame after the last outcomes. Outcomes arrive for all sessions at
once, so one stall could align all replies into every fourth round. Each session now has a fixed phase.
The period is five frames, because Linux sends a bare acknowledgement for every second short segment: a
socket at peak showed 2,572 of them for 5,655 frames and 1,641 replies. Neither change was measured by
itself.

## What the worker's utilization missed

The worker counted itself busy from the receive time of a cycle's first frame. That left out the read, and
all work on outcomes. With four workers it believed that it was at its 70% target while 88 to 90% of its
cycles' time had work. A frame with its share of replies and outcomes costs 12 to 15 µs, not 9. Both are
now counted, and the target is 65%.

## A higher frame rate did not shorten the window

With pinned threads, five workers and `peak.toml` for 10 s, one run each. The stolen time is that of the
whole run, and shows how unequal the runs were.

| Limit for a worker | Stolen, s | Frames a second | Window p50 / p99, ms |
|---|---|---|---|
| **60,000** | 6.4 | 286,000 | 2.7 / 4.5 |
| **60,000** | 0.2 | 314,000 | 2.2 / 2.7 |
| 90,000 | 9.8 | 329,000 | 3.2 / 4.8 |
| 90,000, stretched while 2% of frames leave a quarter interval late | 2.7 | 328,000 | 2.9 / 3.9 |

Only the slowest worker's interval counts. The faster ones spent their headroom on frames that closed no
slot sooner, and in the third row saturated a gateway thread with them.

## Congested paths

Between separate machines, 100 gateways at a 1 ms interval saturated the tunnel between two hosts, while
the worker was nearly idle. The interval now also grows while four or more firms are late together for
15% of the time. A gateway sends more often only by its distance beyond the worker's mean; before, distant
gateways all doubled their rate, which shortened nothing.

## One controller

The rules above had become a budget with three stretch factors, a bisection over a cost model, a rate estimate for each
gateway and a compensation for distance, all separate for each worker. Only the slowest worker counts, so there is now one
interval. Each worker scales it by its load, and the leader takes the largest result.

A hard switch to frames on demand would make such a feedback loop oscillate, so the heartbeat interval of light gateways
rises continuously once the interval exceeds the margin. The first version counted the 20 ms heartbeats as load. No interval
can lower that part, so after a burst of logons the interval stayed at 14 ms where 3 ms was enough.

At the peak rate on a noisy machine the interval then rose to 13 to 17 ms. Each worker compounded its own increases every
10 ms, a decrease needed all workers and a round trip, and the largest of five noisy loads is biased upward. Workers now scale
only the leader's interval, by loads averaged over 160 ms.

## A cold start

A new session held every open slot until its first frame. While 600 gateways logged on to cold
processes, these waits overlapped, no slot closed for 200 ms, and the leader evicted workers. Their
gateways then moved and stayed away: one worker ended with 300 gateways and a 3 ms interval. A new
session now holds only the slots from its logon on, and an evicted worker's gateways return to it.
