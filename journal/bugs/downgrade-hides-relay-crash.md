# A downgrade hid a relay's crash from `deliveries`

Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** A relay was killed and restarted with 0.4.0. `deliveries` gave no warning for the batches that it had sent without recording them, and after the next upgrade it named other batches.

**Cause.** The marker of a running process did not say which segment was its last. The next start of this release assumed the newest.

**Fix.** The marker's name has the number of that segment. A later segment with entries shows that the process has ended without removing it.

**Test.** `DeliveryRecordTest.namesBatchesAroundCrashThatPrecedesDowngrade` failed first.
