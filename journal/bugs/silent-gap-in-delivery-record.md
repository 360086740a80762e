# `deliveries` hid the gap that a full disk had left

Fixed. Found by two independent model testers, of the clients and of the core.

**Symptom.** A relay's disk was full for 8 s. 646 of 1,095 batches that a firm had received had no row, and `deliveries` exited with 0. The counter of dropped entries stayed at 0.

**Cause.** A failed write discarded its entries, and the next file did not mention them. Entries that overflowed the queue of a stalled disk were counted, but not marked either.

**Fix.** The relay stores the range of the lost batches as the name of an empty file, and renames it as the range grows. `deliveries` names each gap that its selection touches, and exits with 2.
An entry in the next segment was rejected: it needs free blocks, so it would be missing while the disk is full and after a restart in that time, and 0.4.0 could not read it.

The tester of this fix, a model, killed a relay whose disk had stalled for 12 s: 1,041 of 1,258 batches were neither recorded nor marked. No write can mark that in time, so the relay now keeps an empty file while it runs, and its successor turns that into a crash marker.
`deliveries` names the batches between the keys around the crash. It exits with 0, because nothing is known to be lost, and most of that range is the relay's downtime.

**Cost.** None while the disk works.

**Tests.** `DeliveryRecordTest.marksBatchesOfFailedWritesUntilTheirSegmentIsDeleted`, `marksBatchesThatFullQueueHasDropped` and `namesBatchesAroundCrashButNotAroundCleanStop`.
