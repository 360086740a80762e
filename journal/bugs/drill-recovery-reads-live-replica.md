# Open: a drill's `log recover` advises moving a live replica's log aside

Found by an independent model tester of [the other commands' fix](drill-command-reaches-live-leader.md), on real processes.

**Symptom.** The drill's cluster file still has a live replica's address. `log recover` lists that replica, refuses because the epochs differ, and advises moving its log aside.

**Cause.** It asks the file's replicas for their logs without the rules for copies.

**Fix.** None was attempted. Those rules would make the replica count as unreachable, and a forced recovery that wrongly overlooks a replica can discard the longest log. That needs tests of every recovery with an outdated file.

**Test.** `LeaderSearchTest.recoveryOfDrillIgnoresLiveReplica`, an expected failure.
