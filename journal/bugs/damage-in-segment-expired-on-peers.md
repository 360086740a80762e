# A replaced replica stayed not ready after damage to a segment that its peers had deleted

Found by an independent model tester of the operator's tools.

**Symptom.** One flipped bit left the replica not ready for up to `retention_age`, and blocked `log replace` and its `log backup`.

**Cause.** Ages start again on a replaced disk, so it keeps segments longer than its peers. No peer could repair one, and the replica gave a damaged
segment up only if it was the oldest.

**Fix.** Damage in a segment that a majority finds too old counts as a gap, so the segments up to it expire on that majority's word, after their export.

**Cost.** None; those segments are older than `retention_age`.

**Test.** `RetentionFaultTest.replacedReplicaIsReadyAfterDamageToSegmentThatPeersHaveDeleted`
