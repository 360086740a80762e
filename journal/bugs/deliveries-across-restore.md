# The delivery summary mixed different batches that share a number

Found by an independent model tester of the operator's tools.

**Symptom.** After a restore, two firms that had never received the same batch were compared with each other.

**Cause.** A restore assigns batch numbers again, and the summary identified a batch by its number alone.

**Fix.** A batch is identified by its number and release time. Unlike an epoch in the record, that also separates the batches
of records that are already stored. It costs 8 bytes of memory for each batch.

**Not covered.** `--batch` selects every batch of that number.

**Test.** `DeliverySummaryTest.separatesBatchesThatShareNumberAfterRestore`.
