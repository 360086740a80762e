# The leader readmitted a leaving relay for good

**Found** by an independent model tester of the operator's tools.

**Symptom.** If the other relay paused for 3 s just after `member remove`, the participant stayed on the leaving one, and the command timed out.

**Cause.** `Placement` readmits a drained node when no other can take its work, and nothing drained it again.

**Fix.** `PlacementExecutor` keeps a leaving node drained exactly while another node of its group can serve. Never readmitting it was rejected, because the market would then depend on a node that is down. A drained leaving node is left out of the placement, so it is not preferred to a slow node that stays.

**Test.** `LoggedTopologyTest.drainsLeavingNodeAgainOnceItsOnlyPeerReturns`.

**Cost.** None on the order path.
