# A node that started behind a delay lost market time when the delay ended

Fixed. Found by a model, with the script of an independent model tester of the clocks.

**Symptom.** An ingress started while its time links had delays of 9.6 and 10.4 ms. When the delays ended, it briefly lost market time in 1 of 10 runs. Its six gateways logged on again,
and 133 orders were refused. No orders were inverted.

**Cause.** `OscillatorTracker` can close a block when only one direction has had an undelayed probe. That round trip is a new minimum, so the offset moves by half the delay.
The node steps its clock, and is unsynchronized during the step back. The simulation shows the loss with and without the tracker's [step after a small jump](small-ingress-jump-flags-good-clocks.md).

**Attempt.** Keeping a block open for one more block's duration after its minimum half round trip has fallen by over 0.5 ms passed `TimeSynchronizerTest`, with directions that recover 30 or 70 ms apart.
It still failed at 500 ms apart. It had no system simulation and no run on real processes, and was not kept.

**Fix.** The tracker was right: its new interval still held the node's time, at its edge. The synchronizer was wrong to go to the interval's middle. A node whose links are far wider than its peers'
now corrects only the error beyond its estimate's bound. With delays of 4 to 20 ms whose directions recover 30 ms to 10 s apart, it stays within 100 µs; before, it moved by up to 10 ms.
Limiting only the steps would not suffice, since the node would slew to the middle and then have to step back.

**An uneven delay.** A node whose delay was uneven from the start [is truly wrong](../../docs/concepts/limits.md#a-node-that-starts-behind-an-uneven-delay), and must correct that. It still declared itself unsynchronized
whenever a step back left its clock over 1 ms ahead, and its gateways logged on again. An independent model reviewer rejected that as a limit in principle. Now a node stays synchronized if that lead is within the bound
that it had declared, since every user of its time has allowed for it. Its clock holds its value until market time has caught up, within the bound.

| Option | Result |
|---|---|
| Slew at the usual 200 ppm | Not built. The node would be doubtful for 50 s after an error of 10 ms |
| Slew much faster | Not built. A stall of the time thread would overshoot, beyond the bound |
| Start at the earliest time that the probes allow, and only step forward | Not built. It doubles the bound, and makes the common, even delay the worst case |

The test on a whole cluster showed another fault: an only ingress that was 10 ms ahead refused about 850 punctual orders a second as `WINDOW_CLOSED` for as long as the delay lasted.
A doubtful ingress with gateways now judges lateness by the earliest time within its bound.

**Tests.** `TimeSynchronizerTest.endOfInboundDelayBeforeOutboundDelayKeepsNodeSynchronized` and `delayThatEndsInOneDirectionFirstMovesNoClock`; for the uneven delay, `endOfAsymmetricDelayKeepsNodeSynchronized` and `LostMarketTimeTest.onlyIngressKeepsSessionsWhenUnevenDelayFromItsStartEnds`. The fix has not run behind delays on real processes.

An independent model tester compared the tracker before and after [its last changes](small-ingress-jump-flags-good-clocks.md), with delays of 20 ms on real processes. When both directions
recovered together, 0 and 1 of 20 trials lost market time. When the outbound one recovered 30 ms later, 6 and 3 of 10 did.
