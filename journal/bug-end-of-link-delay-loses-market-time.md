# A node that started behind a delay can lose market time when the delay ends

Open. Found by a model, with the script of an independent model tester of the clocks.

**Symptom.** An ingress started while its time links had delays of 9.6 and 10.4 ms. When the delays ended, it briefly lost market time in 1 of 10 runs. Its six gateways logged on again,
and 133 orders were refused. No orders were inverted.

**Probable cause.** `OscillatorTracker` can close a block when only one direction has had an undelayed probe. That round trip is a new minimum, so the offset moves by half the delay.
The node steps its clock, and is unsynchronized during the step back. The simulation shows the loss with and without the tracker's [step after a small jump](bug-small-ingress-jump-flags-good-clocks.md).

**Attempt.** Keeping a block open for one more block's duration after its minimum half round trip has fallen by over 0.5 ms passed `TimeSynchronizerTest`, with directions that recover 30 or 70 ms apart.
It still failed at 500 ms apart. It had no system simulation and no run on real processes, and was not kept.

**Test.** `TimeSynchronizerTest.endOfInboundDelayBeforeOutboundDelayKeepsNodeSynchronized`, an expected failure.

An independent model tester compared the tracker before and after [its last changes](bug-small-ingress-jump-flags-good-clocks.md), with delays of 20 ms on real processes. When both directions
recovered together, 0 and 1 of 20 trials lost market time. When the outbound one recovered 30 ms later, 6 and 3 of 10 did.
