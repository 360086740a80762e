# `log replace` accepted a partitioned follower as a whole copy

Found by independent model testers of the operator's tools, first by reading and then on real processes.

**Symptom.** One follower was cut off from the leader but answered the operator. `log replace` of the other succeeded, and
stopping that one stopped the market, with the latest commits on one disk.

**Cause.** The check asked only whether each replica considers itself restored.

**Fix.** Each remaining replica must also hear a leader, within 5 s.

**Cost.** The command is refused while there is no leader.

**Test.** `ReplacementCheckTest`.
