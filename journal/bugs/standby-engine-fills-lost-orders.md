# A standby engine filled orders that a restore had lost

Found by an independent model tester of the clients, on real processes.

**Symptom.** The active engine hung, two orders crossed, and an earlier backup was restored. The standby published their fills, and every later engine exited at those results.

**Cause.** The engine checked that its feed was live before a logon attempt, which can last 15 s. The logon then succeeded in the new epoch, before the feed reported `HISTORY_CHANGED`.

**Fix.** It publishes only while its gateway's epoch is that of its feed's last batch. If the restore has lost nothing that the feed had shown, the feed continues, and so does the engine.

**Test.** `ExampleEngineTest.publishesNothingInEpochThatItsFeedHasNotReached` failed first.
