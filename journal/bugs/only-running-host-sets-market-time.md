# Open: a jump of the only running host's clocks moves market time

Found by an independent model tester, on real processes.

**Symptom.** The only running replica has no live peer on another host, as in the default layout with two hosts down. Both of its clocks jump by 300 ms. When the other hosts return, market time has moved by 300 ms, in three of three runs.

**Cause.** Only a link to another host shows such a jump. The replica stays synchronized, so the restarted replicas follow it, and [the fix for a detected jump](surviving-replica-sets-market-time.md) does not apply. No fix has been attempted.

**Test.** `TimeSynchronizerTest.jumpOfOnlyRunningHostDoesNotMoveMarketTime`, an expected failure.
