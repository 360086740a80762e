# One placement function

## Problem

`IngressHealth`, `EdgeMonitor` and `LeaderMonitor` with `TransferHoldDown` each moved work by their own rules, at the same time, and forgot their actions
with the term. Much of their code compensated for their own effects: load limits, displaced counts, zeroed delays. Five bugs were theirs:
[steal time](bugs/steal-time-drains-relay.md), [the load limit](bugs/load-limit-keeps-slow-relay.md), [bandwidth](bugs/leader-with-too-little-bandwidth.md),
[a small delay](bugs/successor-with-small-delay.md) and [half-open stripes](bugs/half-open-stripe-connection.md). Between real hosts, one needless drain of an
edge [spread to 26 of 29 hosts](many-machines.md).

## Design

Three meters turn measurements into `NodeReport`s, each through a `LagDetector`. `Placement` maps the reports, the logged actions and the time to at most one action.
It keeps no state: the budget, every hold-down and the memory of a failed drain are derived from the logged actions.

| Question | Option | Verdict |
|---|---|---|
| Who logs a transfer | The old leader, before it | Rejected. A leader with a hung disk or thread commits nothing |
| | **The successor** | Chosen. It also covers an election by the followers |
| When the budget is spent | Wait for an operator | Rejected. `grey-failures.toml` alone needs seven actions in three minutes |
| | **Six a minute for each role; failures are exempt** | Chosen. No other size was tried |
| The peers' delay | Their median | Rejected for many nodes; see below |
| | **Their upper quartile, plus that of their recent peaks** | Chosen. With up to three nodes the quartile equals the lower median |
| A relay's wait for a CPU | The kernel's run-queue time | Not built. It omits steal time, and the simulation has none |
| | **Gaps between the tree thread's duty cycles** | Chosen. An ingress worker counts its gaps in the same way |
| A transfer that did not help | Transfer back | Rejected. It costs a second outage and gains nothing, so the successor stays |

## What each part of the comparison gains

Drains in 10 min of `PlacementTest`'s model, without any fault: 80 nodes whose speeds span a factor of eight, each with random stalls. One seed; the budget caps the count at 60.
The model is synthetic, and no run had 80 real edges.

| The peers' delay | Without their peak | With it |
|---|---|---|
| Median | 60 | 31 |
| Upper quartile | 60 | **0** |

## On real processes

`grey-failures.toml` at 20,000 orders a second with 40 gateways, in one run on 4 CPUs of a busy host, before the rules for a surge. It had four changes of leader for the four
leader faults, one drain and one readmission each for the throttled ingress and the slow relay, and no other action. No promise was broken; spread and punctual refusals could not be judged.
The ingress with 10 ms of delay was not drained, presumably because five commit times were 23 to 41 ms there.

## Wrong guesses

- **A lag of the others within 5 s of a drain was taken as its result.** A second, independent fault in that time would bar every drain for a minute. A node now has a
  *proven* client count, which it carried without delay, and only a lag above that count is blamed on the drain.
- That still left participants 14 s behind in the simulation, when the second fault came 1 s after they had arrived. They now move back once if they are far worse off.
- Every leader whose probes were late before an election was logged as replaced for slowness. A crashed one then barred the transfer from a slow successor (a seed of the system simulation).
- Spare CPU was expected to prevent drains under overload. With both ingresses' links throttled equally and a surge of 12 times, one of three runs on real processes still drained
  the busier one, and so did one of three simulated seeds with saturated ingresses. No fault raises a node's rate, so an ingress whose rate rose with its lag is now left alone. Three more runs had no drain.
- One second without delay was too short a proof: participants take about that long to arrive and load a relay. It is 2 s.
- Counting doubtful clocks from the previous tick gave every doubtful ingress a false peak of 1 s, which then hid a slow one.
- **The peers' peak only decayed, with a time constant of 2 s,** so the time for which it hid a slow node grew with its height. In the system simulation one relay reported a lag of 1 s for half a second.
  The other then lost CPU time, lagged by 10 to 50 ms, and kept its late participants for over 5 s. The placement function and the clients' selector were suspected, but the relay was never reported as slow.
  A peak now counts as noise for 2 s only, which fixed both failing seeds. Ignoring the peaks of a slow node was not tried, since it would miss a stall shorter than the window. Test: `LagDetectorTest.ignoresPeakOfPeerAfterTwoSeconds`.

## Limits

- Load shedding can bring a flooded ingress's rate back to its usual one, which ends the protection against a drain. In one of two simulated seeds with every gateway flooding, an ingress was drained
  and then readmitted. The simulation reports no running time, so the test of spare CPU does not apply there.
- More than a quarter of a large group that turn slow together are not detected. The budget could not drain them in time anyway.
- A node's peak hides a peer's smaller lag for up to 2.25 s, and for as long as it recurs within that time.
- On hosts that never get below the tolerance no client count is proven, so a second fault within 5 s of a drain is blamed on it.
