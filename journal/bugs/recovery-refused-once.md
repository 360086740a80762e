# `log recover` gave up after one refusal

Found by an independent model tester of the log, by reading.

**Symptom.** If the other replicas refused once, only the kept log had the new epoch, and no leader was elected.

**Cause.** The command was repeated only on the holder of that log.

**Fix.** It is repeated on every running replica, for up to 10 s.

**Test.** `OperatorProcedureTest.recoveryRepeatsCommandThatOtherReplicasRefuseOnce`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
