# A recorder tried every worker of a silent relay

Found by an independent model tester of the clients, on real processes.

**Symptom.** With two relays of six workers, one relay was paused. The feed was back in 1.1 s, but `tail --record` ended unsigned.

**Cause.** The recorder took the endpoints in order, in which one node's workers are adjacent, and waited 3 s for each.

**Fix.** Each attempt goes to the next node, in Java and Python.

**Test.** `CheckpointRequesterTest` and `test_tries_each_node_before_its_next_worker` were written with the fix. The tester's script failed before it and passes now.
