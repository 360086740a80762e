# A leader never got market time after a restart with earlier wall clocks

Found by an independent model tester of the operator's tools.

**Symptom.** After a run with wall clocks an hour ahead, 1 of 33 restarts with correct clocks left a leader that waited for
"market time is synchronized" indefinitely.

**Cause.** A replica can be elected before market time has started, and then asks its clock to advance to the last logged
slot. Unless it was the replica that starts market time, its first synchronization found its clock an hour ahead of the
reference, and marked it unsynchronized. It then stepped to the logged time, but an unsynchronized replica is no candidate
for the reference. So it followed the other two back, and repeated this in every cycle.

**Fix.** A replica that steps to a logged time is synchronized by that step. It is then the only candidate, and every node
follows it. There is no cost.

**Test.** `TimeSynchronizerTest.allNodesFollowLoggedTimeOfLeaderElectedBeforeMarketTime` fixes the order of the two events.
Five of its six cases failed before the fix.
