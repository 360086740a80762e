# Telling lost capacity from a stall

## Problem

Two requirements meet in one backlog. A leader that loses half of its CPU time must answer within 500 ms, so shedding must start about 400 ms after the loss. A leader that stalls for 400 ms,
and can then drain the backlog, must refuse nothing, since the full job has to acknowledge 99.99%. [The earlier rule](overload.md) counted only load above a peak rate of the last 20 s.
It passed every stall, and [answered after 5 s](bugs/slow-leader-loses-goodput.md) when capacity fell.

## Choice

A backlog that grows or stands while the leader commits is overload. The [admitted rate's controller](overload-control.md) is unchanged, except for its floor and its base queue.

| Part | Rule | Without it |
|---|---|---|
| `ExcessMeter` | The backlog of the longest stall is exempt, and must shrink by a fifth each second | A commit of 350 ms near the capacity refuses orders |
| | So is that of the first second after a failover or a drain, at most every 2 s | 687 to 1,218 [moved orders](bugs/restarted-ingress-refuses-moved-load.md) are refused |
| `LeaderRates` | The threshold is 230 ms at the rate of the leader while it runs. With a queue that estimate falls within 500 ms | See the next table |
| | After 2 s of a queue it is the mean rate | Bursts of outcomes let a backlog of 500 ms stand |
| `CommitDelayMeter` | The commit time counts as base delay only up to 150 ms, or four gaps between commits | Behind a saturated link outcomes take 2.4 s instead of 0.8, and the delay keeps growing |
| Slot lag | One and a half times the recent lag of the worker's slots is no queue | A saturated ingress refuses 3% |
| `ReadMeter` | The leader reports the mean length that it reads from a worker. A worker below that waits for 750 ms | A surge at one worker refuses 8,344 orders at the other |
| | A worker that is not read, while the leader idles for another, counts that time as base delay | A throttled ingress causes 35,200 refusals at the healthy one |

The counts are from the simulated tests, with that part removed. `ReadMeter` exists because a worker sees the same backlog whoever causes it, and the peak rate had hidden that.
A leader of 0.4.0 reports neither, so during an upgrade a worker can shed for another's fault.

## Measured

`CapacityChangeTest` runs the detector against a queue. A capacity is a multiple of the load.

| Case | Peak rate | Now |
|---|---|---|
| Capacity 1.05, then half: slowest outcome | 2,840 ms | 320 ms |
| Capacity 1.5, then half | 1,050 ms | 260 ms |
| Capacity 1.2, half of it taken in stalls of up to 100 ms | 2,090 ms | 590 ms |
| The same with stalls of up to 400 ms | 8,100 ms | 1,610 ms |
| A backlog of 900 ms stands | Stays | Under 250 ms within 4 s |
| One stall of 400 ms at 1.1, or 2.5 s at 2 | No refusal | No refusal |

A fifth of the time was then taken in random stalls for an hour. Each row is the rate by which the threshold of 230 ms becomes a length.

| Rate | Refused at capacity 2, stalls up to 100 ms | At 2.5, up to 400 ms |
|---|---|---|
| The peak of the 250 ms average | 0.10% | 0.053% |
| The peak of the 80 ms average | 0.053% | 0.014% |
| **And the rate between stalls** | 0.0034% | 0.0029% |

The whole system in simulation, at 240,000 orders a second, with half of the replicas' CPU time and [a cost for each batch and gateway](overload-simulation.md): the slowest outcome took 406 to 430 ms in three seeds,
against 1,496 ms in one before. Goodput was 96 to 105% of that measured just above the remaining capacity.

## Options that were not built

| Option | Why not |
|---|---|
| Shed when the backlog's age has risen for 150 ms | The age also rises during a stall, and between the outcomes of a slow commit |
| Exempt every stall | Stalls of 200 ms in every 400 would queue without limit |
| One controller on the leader | It sees neither the demand nor a link's queue, and a worker needs its own rule under a leader of 0.4.0 |
| Move the leadership to a host with less steal time | It helps only if another host has less, and shedding is needed until then |

## What failed

- The rule that an exempt backlog must shrink was to replace the limit of 3 s of the capacity. It started the shedding of a full restart's backlog too late: outcomes still took 2.8 s after 5 s. Both stay.
- A leader whose duty cycle takes 200 to 300 ms looked like a series of stalls, so its rate was never measured, and outcomes took 2.5 s. A stall that directly follows another now counts.
- The peak of the base delay in the threshold did not spare a saturated ingress, because the measured capacity fell at the same time. A minimum age of the backlog did, but on a slow host it let an eightfold surge queue for 1,770 ms, against 520 ms with the lag in the threshold.
- The first version kept four median commit times as the base delay. On 100 hosts the leader's link was saturated, commits took 139 ms at the median, and a backlog of 0.7 to 1.5 s stood for 10 s before any refusal.
  The simulation showed that the link's queue raises the commit time, and so its own target. `CommitDelayMeter` has not run on many hosts.
- Exempting only twice the capacity during a stall shortened a surge's wait from 1,180 to 1,070 ms, and was removed.
- A floor of 10% for the admitted rate refused light senders behind slow commits. At 25%, a loss of two thirds of the capacity took over 2 s to drain. The floor was 20%, until [a rule for light senders](bugs/stall-in-overload-refuses-light-senders.md) replaced it.
- The base queue of 256 KiB was 300 ms at a low capacity. It is now at most 50 ms.

## What remains

- The aim was to remove a controller. The peak rate is gone, but the start of an overload has more rules than before.
- Lost time that comes in long stalls is answered late, since each stall could be the last: see the first table.
- At two thirds of lost capacity, with duty cycles of 300 ms and more, the first outcomes took 1.4 to 2.2 s in the simulation. Three of six seeds exceeded 500 ms after 2 s, until [later changes](bugs/overload-tests-are-marginal.md).
- A full restart still refuses about 3 million orders at the peak rate: 3.0 million in one void run on a busy host, after 4 s without outcomes. That backlog exceeds 3 s of a cold leader's capacity.
- For 3 s after an overload nothing is exempt, so a stall then refuses orders, except those of light senders.
- A surge in the second after a failover is shed only after that second.
