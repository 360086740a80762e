# The scrub did not read snapshots

Found by an independent model tester of the operator's tools.

**Symptom.** `log backup` still failed on a damaged snapshot after `log scrub`.

**Cause.** The scrub read only segments.

**Fix.** It replaces a damaged snapshot from memory.

**Test.** `ScrubTest.scrubReplacesDamagedSnapshots`.
