# `deliveries` gave one firm's rows to another after a restore

Found by an independent model tester of the operator's tools, by reading, and then shown on real processes.

**Symptom.** A restore removed beta, and gamma was added. The summary had one row, for gamma, with the deliveries of both.

**Cause.** The record identified a firm only by its id, which the restore had freed.

**Fix.** Each file of the record names the holder of each id, and again when that changes. Rows are grouped by id and name.
Files of format version 1 have no names, so their rows cannot be separated.

**Cost.** The record has format version 2, and each file repeats the names.

**Tests.** `DeliveriesCommandTest.separatesFirmsThatShareIdAfterRestore`, `DeliveryRecordTest.everySegmentNamesFirmThatHeldEachIdAtTheTime`.
