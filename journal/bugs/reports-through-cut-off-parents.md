# An edge relay reported only through parents that were cut off

Found by an independent model tester of the feed, by reading, and reproduced in simulation.

**Symptom.** With two of three root relays cut off from the leader, the leader saw no edge relay, which halts the market.

**Cause.** Each report took the first two connected parents.

**Fix.** Only a parent that has forwarded a leader's message within 200 ms counts toward the two.

**Cost.** Without a leader, reports take every parent.

**Test.** `ReportPathTest`
