# A wider bound of a node flags and moves its good clocks

Fixed. Found by an independent model tester, on real processes of a loaded host.

**Symptom.** In four of six runs with jumps of 3 to 40 ms in nodes' clocks, up to all good clocks were flagged `BOUND_REFUTED` for 2 to 10 s. In one, a worker's clocks were flagged within 7 ms of each other as the leader's clock jumped,
12 s after their own ingress's. Their brackets were about ±500 µs, and contained 0.

**Cause,** in simulation; the real runs kept no probes. When a node corrects 400 µs of its market time within 0.3 s, or 3 ms within 3 s, its gateways can keep a false shift of about that size for over 8 s.
The causal bracket hides it. Once the node's bound widens the bracket, the shift is corrected and flagged. Each gateway had taken the node's correction for a new route, uneven by 350 µs on a path of 40 µs, and so did not vote for it. Declared bounds cover the correction.

**First fix.** A route whose asymmetry differs by more than the two routes' delays together is discarded. In 27 simulated combinations of a node's error, its correction and logons, those that moved a clock by over 100 µs fell from 6 to 2, and those with a flag from 7 to 6.

**The remaining cause.** The filters measured against a market time that the node knew to be wrong. New baselines included the error, and a worker's only firm cannot vote it away. The common offset followed the error,
but its limit could stop it on the way back. The leader then cancelled the resulting slews in the baselines' errors, and a wider bound released the common offset again.

**Second fix.** The node publishes the error that it has yet to correct. From 100 µs until a block below 25 µs, `NodeCorrection` keeps transits out of the filters, and the causal bracket allows for the largest such error.

| Option | Result |
|---|---|
| Derive that period from the node's bound | Rejected: on a busy host the recorded bound varied between 36 µs and 1.8 ms after a correction had ended, and it grows while no probe is answered |
| Treat those blocks as ones without a voter | The common offset's limit took an earlier vote for confirmed, and stopped its reversal 826 µs short |
| **Suspend the common offset too** | Chosen |

The simulation combined errors of 0.15 to 3 ms, corrections of 0.05 to 3 s, one or four firms, logons and raw time. Of 180 cases, 118 moved a clock by over 60 µs and 105 flagged one. None does now.
[The runs on real processes](unverified-jump-moves-clocks.md#the-nodes-correction-of-the-jump) had jumps of 1.8 ms in an ingress's clock. The first tester's runs were not repeated.

**Cost.** A node slews off 1 ms in about 6 s. Meanwhile a new session has no baseline, and a slew that raw time does not show is corrected only as far as the causal bracket requires.

**Tests.** `WidenedNodeBoundTest`: one case failed before the first fix, and two were expected failures until the second.
