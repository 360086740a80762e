# `log recover` announced one log and kept another

Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** The only intact replica answered the operator but was partitioned from two empty ones. The command announced
its log, recovered from an empty one, and exited with 0.

**Cause.** Each replica chose the floor from its own peers, and the intact replica's refusal was dropped once another led.

**Fix.** The command goes first to the replica with the announced log, and fails if that one reaches no majority within
10 s. It also carries that log's version, below which no replica votes.

**Cost.** In this case the operator must first repair the network.

**Test.** `ForcedRecoveryTest`.
