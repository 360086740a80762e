# A power loss emptied a relay's delivery record

Found by an independent model tester of the operator's tools, who lost up to 15 s where 100 ms are documented.

**Cause.** The record was written every 100 ms, but never synced.

**Fix.** Each write is synced, and so is the directory of a new segment.

**Cost.** Ten syncs a second on the record's thread. Keys do not wait for it. A sync that outlasts a worker's queue of 2 MiB, or
about 160,000 deliveries, drops entries, which are counted. A hung disk now fails the liveness check at once, and not only
when the page cache is full.

**Test.** `DeliveryRecordTest.syncsEachWriteAndNewSegmentName`.
