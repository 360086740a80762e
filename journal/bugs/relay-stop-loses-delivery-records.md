# A relay that was stopped lost its last delivery records

Found by an independent model tester of the operator's tools.

**Symptom.** After each SIGTERM under load, `deliveries` lacked up to three batches that a participant had received.

**Cause.** Threads stop in the reverse order of their start, so the record's writer stopped while the workers still sent keys. A worker also records a batch only
at the end of its send window, so it dropped the keys of a window that a stop or a new epoch interrupted.

**Fix.** The writer starts first. A worker records its unfinished windows in both cases.

**Cost.** None on the path of a key.

**Test.** `DeliveryRecordTest.shutdownWritesLastEntryOfWorker` and `recordsKeysOfSendWindowThatShutdownInterrupts`.
