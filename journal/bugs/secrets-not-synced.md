# A power loss could undo the writing of keys and credentials

Found by an independent model tester of the operator's tools, by reading.

**Symptom.** None was observed.

**Cause.** Their directory was not synced after the rename, and certificates were not synced at all.

**Fix.** Both are synced.

**Test.** None shows the loss, since the tests cut the power only to a log directory.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
