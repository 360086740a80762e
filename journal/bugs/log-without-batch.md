# No feed started from a log that retained no batch

Found by an independent model tester of the feed, by reading, and reproduced in simulation.

**Symptom.** After retention had deleted the last batch, as in a long halt, a restarted relay neither served the live end nor reported `BEFORE_START`.

**Cause.** A replica took the start of its log from its first batch, and answered `UNAVAILABLE` without one.

**Fix.** It uses the first entry, which has the next batch and sequence numbers also without a batch.

**Cost.** None.

**Test.** `ExpiredHistoryTest`
