# `deliveries` hid the gap that a full disk had left

Fixed. Found by two independent model testers, of the clients and of the core.

**Symptom.** A relay's disk was full for 8 s. 646 of 1,095 batches that a firm had received had no row, and `deliveries` exited with 0. The counter of dropped entries stayed at 0.

**Cause.** A failed write discarded its entries, and the next file did not mention them. Entries that overflowed the queue of a stalled disk were counted, but not marked either.

**Fix.** The relay stores the range of the lost batches as the name of an empty file, and renames it as the range grows. `deliveries` names each gap that its selection touches, and exits with 2.
An entry in the next segment was rejected: it needs free blocks, so it would be missing while the disk is full and after a restart in that time, and 0.4.0 could not read it.

**Cost.** None while the disk works. A disk that takes not even a name, until the relay stops, leaves its gap unmarked; the relay is not ready during that time.

**Tests.** `DeliveryRecordTest.marksBatchesOfFailedWritesUntilTheirSegmentIsDeleted` and `marksBatchesThatFullQueueHasDropped`.
