# Overload control met its limits only at some seeds

Found by the developers (models), when [an unrelated fix of the clock estimator](first-readings-count-as-step.md) changed the simulation's timeline.

**Symptom.** With that fix, three simulated cases failed. Without it, they failed at other seeds: a saturated ingress refused orders or lost gateways at four of six, and replicas that lose three quarters of their capacity answered late at two of three, after up to 1.85 s.

## Causes and fixes

Each was traced with a temporary log of the detector's state and the leader's proposals.

| Case | Cause | Fix |
|---|---|---|
| Saturated ingress | Clients sent samples and copies of frames as datagrams, which filled the socket. Reading them took 650 ms of each pass of 900 ms, and the detector took those passes for stalls of the leader | A client sends neither while the last `Status` is over 50 ms old. The longest wait fell from 1.4 s to 0.6 |
| | The threshold used a base delay that stands still between outcomes | It uses the present one if that is longer, and a gap within it is no shortage |
| | An urgent announcement got a reply and a write for each frame of a backlog. One duty cycle took 210 ms, and the leader moved the gateways | One reply serves a read, also then |
| Lost capacity | Shedding started after 0.6 to 0.7 s, and the floor of the admitted rate slowed the drain | The floor is removed, since [light senders have a rule of their own](stall-in-overload-refuses-light-senders.md). A gap after one stall, instead of two, ends the exemption if the leader was already behind |
| | The leader resolved the queue in one burst, which doubled the measured rate, so the queue filled again | That rate rises no faster than the backlog's age. The queue's correction takes 200 ms instead of 300 |
| | A leader that is behind works in long batches. One worker took such a gap for a stall, and started to shed 250 ms after the other | A gap that is shorter than the time for the excess is no stall |
| Surge | The detector saw no excess in a gap between outcomes. In 60 ms a twentyfold surge queued 400 ms of work | Growth beyond twice the capacity and the allowance for a burst counts in a gap too |
| Slow commits | The target's part for the commit delay followed the outcomes, which show a higher rate one such delay late. The leader idled at the start of a surge | In the first second of a surge, that part follows the leader's reading |

## Measured

Every case but the 300 s of steal time ran in seven or eight seeds without the estimator's fix, before the rule for a gap within the queue's duration. The cases that this rule concerns then ran in ten seeds with both.

| Slowest outcome, or goodput | Limit | Without the estimator's fix | With it |
|---|---|---|---|
| Half of the CPU time lost | 500 ms; 90% | 404 to 454 ms, and 538 once; at least 99% | 384 to 458 ms; at least 98% |
| Three quarters of the capacity lost, from 2 s on | 500 ms | 362 to 399 ms, and 931 once | 359 to 426 ms, and 633 once |
| Surges | 500 ms | 274 to 430 ms | |
| Slow commits | 90% | At least 94% | |
| Saturated link | 1,000 ms | 712 to 905 ms | |
| Saturated ingress | No refusal or action | None | None |

Both misses of the second row are seed 7, in which [the leader looks silent](starved-leader-looks-silent.md).

## What failed

| Attempt | Slowest outcome after lost capacity |
|---|---|
| Pause the sources while a batch has left due orders behind | 586 to 1,383 ms in eight seeds. With the other changes it was no better than without |
| Limit the leader's poll to 1 ms | 777 to 1,150 ms in six seeds. It read one source at a time, and proposed half as often |
| Remove the floor, with the first attempt and no other change | 543 to 835 ms in eight seeds |
| A correction in 120 ms | 411 to 444 ms in five seeds, but slow commits got 83% of the goodput in one |

Following the leader's reading at all times filled the queue of a saturated link: outcomes took 0.9 to 1.7 s in 20 runs, against 0.75 to 0.92.

The first guess for the saturated ingress was the samples alone. Withholding them changed nothing, because most datagrams were copies.

**Test.** The cases are unchanged, and now run in three seeds each: `CpuShortageTest`, `StealTimeTest`, `CapacityLossTest` and `ExcessLoadTest`.
