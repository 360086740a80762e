# Open: a crash on a hung disk leaves a gap in the delivery record unmarked

Found by an independent model tester of the [marks for gaps](silent-gap-in-delivery-record.md).

**Symptom.** A relay's disk hung for 12 s, and the unready relay was killed and restarted. 1,041 of 1,258 received batches were neither recorded nor marked, and `deliveries` exited with 0.

**Cause.** Only the memory of the killed process knew the gap. Its successor cannot tell that disk from one of a relay that had no participants.

**Attempts.** None was built. A process could mark its clean stop, and a successor that finds no mark could declare a gap from the last recorded batch to its own first.
`deliveries` would then exit with 2 after every crash and power loss, until that segment is deleted, and would name batches that the relay never sent.

**Test.** `DeliveryRecordTest.marksBatchesThatKilledRelayNeverWrote`, an expected failure.
