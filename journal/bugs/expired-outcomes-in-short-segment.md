# A request for expired outcomes got no answer

Suspected by an independent model tester, by reading. If retention left only a segment under 256 KiB, a client with `outcomes_from` waited until the market had logged that much.

**Cause.** A replica tells expired outcomes from those that it has yet to receive by a later block of the gateway or by an index record, and such a segment had neither.

**Fix.** The leader writes an index record with each segment's context.

**Cost.** At most 10 bytes for each gateway in each segment.

**Test.** `StoredOutcomeTest.reportsExpiredOutcomesIfOnlyShortSegmentRemains`.
