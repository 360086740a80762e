# Open: `member add` does not cancel the removal of a replica

Found by an independent model tester of [the fix for the other roles](cancelled-removal-completes.md), on real processes.

**Symptom.** `member remove replica-1` waits for a learner. `member add replica-1` prints "Added", and the replica is still removed once the learner has caught up. Ending the waiting command prevents that.

**Cause.** That wait exists only in the command, which repeats its request. The log has no state that `add` could change.

**Fix.** None was attempted. It needs a logged state for a leaving replica, which a leader of 0.4.0 would not keep.

**Test.** None. It needs two concurrent commands on real processes.
