# A witness that could not read its files counted as having reported

Fixed. Found by an independent model tester of the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** An older backup was restored and traded on, and then a newer one. The only surviving witness got I/O errors from its data directory. `status` gave a `kept_sequence` of 200, although 101 to 200 had been acknowledged twice, with different orders.

**Cause.** `status` took a node with the leader's registry for one that had reported. A node gets that registry whether or not its witness files have loaded.

**Fix.** Each ingress and relay states whether they have, and counts as missing until then. Its readiness would not do: a full disk would then withhold a `kept_sequence` that is proved.

A second model tester got the same answer from a `lineages` file with one wrong byte, which loaded as empty. Such a node now logs that, and counts as missing until it restarts.

**Limit.** A node of 0.4.0 does not state it. After that restart, the node is like one with a new disk.

**Tests.** `ClusterStatusTest.withholdsKeptSequenceWhileWitnessCannotReadItsFiles` and `WitnessStoreTest.damagedFileDoesNotCountAsLoadedAlthoughMissingOneDoes` failed first.
