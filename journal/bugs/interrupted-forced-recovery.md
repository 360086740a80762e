# An interrupted forced recovery could not be repeated

Fixed. Found by an independent model tester of the log's storage.

**Symptom.** `log recover --accept-data-loss` was interrupted after the holder of the kept log had accepted it. A repeat failed with "the logs are from different epochs", and advised moving a log aside.

**Cause.** A replica stores the new epoch at once, although it has no record in it, and the command compared the epochs' identifiers.

**Fix.** The log's status has `awaits_recovery` for that state, and the comparison omits such a replica.

**Test.** `OperatorProcedureTest.recoveryAcceptsOnlyEpochOfInterruptedRecovery`, and `ForcedRecoveryTest.interruptedRecoveryCanBeRepeated`.
