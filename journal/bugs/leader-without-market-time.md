# A leader that had lost market time kept the leadership

Found by looking for other ways to reach the state of bug-leader-never-gets-market-time.md, and shown in simulation.

**Symptom.** If the leader's monotonic clock jumped forward by a minute, its market clock stood still for that minute. It
proposed nothing, and the two healthy replicas did not replace it.

**Cause.** None of the health measurements covered market time.

**Fix.** Lost market time is a seventh measurement, so the existing rules for a slow leader transfer the leadership.

**Cost.** Time messages carry one more value, and have version 3.

**Test.** `LostMarketTimeTest.leaderWhoseClockMustStandStillTransfersLeadership`.
