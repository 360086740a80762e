# The scrub did not read snapshots

Found by an independent model tester of the operator's tools.

**Symptom.** `log backup` still failed on a damaged snapshot after `log scrub`.

**Cause.** The scrub read only segments.

**Fix.** It replaces a damaged snapshot from memory.

**Test.** `ScrubTest.scrubReplacesDamagedSnapshots`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
