# The leader of a previous epoch undid a revocation

Found by an independent model tester of the operator's tools.

**Symptom.** A leader was frozen during a forced recovery, and resumed later. Before it resigned, it pushed its registry to the
ingress and the relay. A firm that had since been revoked traded and read the feed, while `firm list` showed it as revoked.

**Cause.** Registry versions of different epochs are not comparable, so a node adopted any registry of another epoch. The real
leader sends its own again only after a change.

**Fix.** Every replica's heartbeat names its epoch. A node changes the epoch of its registry only to one that more of its connected
replicas have, and asks for that epoch's registry until it has it. Remembering the epochs that a node has left would not
suffice, since the runbook restarts the nodes.

**Cost.** Admin messages have version 3. A node that runs through a restore adopts the new registry up to 500 ms later.

**Test.** `RegistryEpochTest`.
