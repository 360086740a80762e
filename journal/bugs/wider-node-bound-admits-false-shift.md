# A wider bound of a node flags and moves its good clocks

**Open** in part. Found by an independent model tester, on real processes of a loaded host.

**Symptom.** In four of six runs with jumps of 3 to 40 ms in nodes' clocks, up to all good clocks were flagged `BOUND_REFUTED` for 2 to 10 s. In one, a worker's clocks were flagged within 7 ms of each other as the leader's clock jumped,
12 s after their own ingress's. Their brackets were about ±500 µs, and contained 0.

**Cause,** in simulation; the real runs kept no probes. When a node corrects 400 µs of its market time within 0.3 s, or 3 ms within 3 s, its gateways can keep a false shift of about that size for over 8 s.
The causal bracket hides it. Once the node's bound widens the bracket, the shift is corrected and flagged. Each gateway had taken the node's correction for a new route, uneven by 350 µs on a path of 40 µs, and so did not vote for it. Declared bounds cover the correction.

**Fix.** A route whose asymmetry differs by more than the two routes' delays together is discarded. In 27 simulated combinations of a node's error, its correction and logons, those that moved a clock by over 100 µs fell from 6 to 2, and those with a flag from 7 to 6.
The fix was not run on real processes.

**What remains** was not traced: flags, mostly after a correction of 3 ms, and an error of 94 µs after one of 400 µs. An estimate that a narrow bracket has excluded could stay excluded until it changes; that was not tried.

**Tests.** `WidenedNodeBoundTest`: one case failed before, and two are expected failures.
