# A starting replica took its first slow link for normal

Found by the system simulation, in seed 175, after other fixes had changed its timeline.

**Symptom.** A replica restarted while its links to the other replicas were delayed in one direction. For 60 ms its market time was 5.5 ms ahead, and not doubtful; for 50 of them it took itself for the reference, with a bound of 0.
No other node followed it. The simulation takes the latest time of any node that is not doubtful for market time, so it reported unmarked late deliveries. By the other eleven nodes they were on time.

**Cause.** A node is doubtful if its links are far wider than its peers'. Its only tracked peer was starting too, and that peer's median included the same link.

**Fix.** Until a node has once tracked half of its open links, it compares its median with 0 instead. Links of over 1 ms are therefore doubtful while they settle.
Taking the median of the nodes in the simulation's check would have hidden the wrong bound.

**Open.** A model tester read two further cases in the code, and both occur in virtual time.

- In a cluster of three nodes, one that starts behind 11 ms of one-way delay is 5.5 ms wrong and not doubtful, in three of four cases. Its bound of 5.6 ms holds.
  Requiring more than half of the links changed nothing. The slow link is one of each peer's two, so it raises their medians to half of its own.
- A node with links of 3 ms stays doubtful if it starts while over half of its peers are down. That errs toward late, and is left as it is. The stricter rule extended it to exactly half.

**Tests.** `SystemSimulationTest.keepsPromisesUnderRandomFaults` failed first, in that seed. `TimeSynchronizerTest.oneOfThreeNodesThatStartsBehindDelayIsDoubtful` is an expected failure.
