# Open: a forced recovery asks for replicas that were removed

Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** The only surviving log precedes the replacement of both other voters. `log recover` offers to keep it, but `--accept-data-loss` fails with "[replica-1, replica-2] could still commit; start them". With one replacement it succeeds.

**Cause.** `Recovery.checkRecoveringReplicas` takes the voters from that log. It cannot tell removed ones from those that are only cut off, and still commit.

**Fix.** None was attempted. A running replica's later fence shows that those voters were superseded, but not by which ones, so accepting it could let two histories trade.

**Test.** `OpenLogBugsTest.recoversFromLogThatPrecedesTwoReplacements`, an expected failure.
