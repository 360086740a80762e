# A request for an expired batch stopped a relay's read-ahead

Found by an independent model tester of the feed, by reading, and reproduced in simulation.

**Symptom.** The relay requested that batch from the followers without end, and read ahead for no other gap.

**Cause.** The read-ahead position was the lowest batch ever requested, until the gap there was filled.

**Fix.** The position is cleared when its request fails or is cancelled.

**Cost.** None.

**Test.** `ExpiredHistoryTest.endsReadAheadAtExpiredBatch`
