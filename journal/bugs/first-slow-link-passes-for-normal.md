# A starting replica took its first slow link for normal

Found by the system simulation, in seed 175, after other fixes had changed its timeline.

**Symptom.** A replica restarted while its links to the other replicas were delayed in one direction. For 60 ms its market time was 5.5 ms ahead, and not doubtful; for 50 of them it took itself for the reference, with a bound of 0.
No other node followed it. The simulation takes the latest time of any node that is not doubtful for market time, so it reported unmarked late deliveries. By the other eleven nodes they were on time.

**Cause.** A node is doubtful if its links are far wider than its peers'. Its only tracked peer was starting too, and that peer's median included the same link.

**Fix.** Until a node has once tracked half of its open links, it compares its median with 0 instead. Links of over 1 ms are therefore doubtful while they settle.
Taking the median of the nodes in the simulation's check would have hidden the wrong bound.

By a model tester's reading, a node with at most two open links can still take the first for normal, and one with links of over 1 ms stays doubtful while it tracks under half of them. Neither was run.

**Test.** `SystemSimulationTest.keepsPromisesUnderRandomFaults` failed first, in that seed.
