# `log create` kept an earlier cluster's fence

Fixed. Found by an independent model tester of the log.

**Symptom.** After a trial with `member replace`, the data directories were deleted and created again. The new cluster elected nobody: "automatic recovery is refused".

**Cause.** A fence is outside the data directory, and applies to a log without an epoch, as it must on a wiped disk. Of the three paths that create a log, only `node --create-cluster` deleted it.

**Fix.** All three call `LogNodeService.createLog`.

**Test.** `LogDirectoryTest.createDeletesFenceOfEarlierClusterButNotOfExistingLog`.
