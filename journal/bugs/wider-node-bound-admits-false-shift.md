# Open: a wider bound of a node flags and moves its good clocks

Found by an independent model tester, on real processes of a loaded host.

**Symptom.** In four of six runs with jumps of 3 to 40 ms in nodes' clocks, up to all good clocks were flagged `BOUND_REFUTED` for 2 to 10 s. In one, a worker's clocks were flagged within 7 ms of each other as the leader's clock jumped,
12 s after their own ingress's. Their brackets were about ±500 µs, and contained 0.

**Cause,** in simulation; the real runs kept no probes. When a node corrects 400 µs of its market time within 0.3 s, or 3 ms within 3 s, its gateways can keep a false shift of about that size for over 8 s.
The causal bracket hides it. Once the node's bound widens the bracket, the shift is corrected and flagged. Why the worker's common offset or the leader's fit does not remove it was not traced. Declared bounds cover the correction.

**Fix.** None was attempted. An estimate that a narrow bracket has excluded could stay excluded until it changes.

**Test.** `WidenedNodeBoundTest`, an expected failure.
