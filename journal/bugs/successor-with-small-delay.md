# A successor with a small delay kept the leadership

**Symptom.** `LeaderHealthTest` drew a delay of 1 to 20 ms for a new leader's links to the relays, and required a transfer within 1 s.
An unrelated change shifted the random stream, the draw became 5.37 ms, and the leader stayed.

**Cause.** A trace showed a round trip of 5.75 ms against the followers' 0.5 ms. The threshold was twice the peers' delay *plus* the tolerance, so 6 ms, although the
documented tolerance is 5 ms. The hold-down after the first transfer was a wrong guess.

**Fix.** The two conditions apply separately: a delay must be over twice the peers', and longer by more than the tolerance. A delay below the tolerance still causes no transfer.

**Test.** `LeaderHealthTest.replacesSuccessorThatBecomesSlowForAnotherCause` has the drawn delay, with which it failed before.
