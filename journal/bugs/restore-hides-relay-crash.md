# A restore hid a relay's crash from `deliveries`

Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** A relay lost power, and the cluster was then restored. For a batch that a firm had received in the last 100 ms, `deliveries --batch` printed neither a row nor the warning about the crash.

**Cause.** The warning covers the batches between the last key before the crash and the first after it. After a restore that range was empty.

**Fix.** If the numbers have not risen, the range has no end, and a second one runs from batch 1 to the first key after the crash. The fix's model tester showed that this second range was missing, and that the highest key before the crash can be of the ended epoch, so the last one counts.

**Test.** `DeliveryRecordTest.namesBatchesAfterCrashIfRestoreHasLoweredBatchNumbers` and `namesBatchesAroundCrashOfRelayThatRanThroughRecovery` failed first.
