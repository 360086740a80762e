# A planted delay made a test's cluster miss its start timeout

Fixed. Found by a full test run on a busy host.

**Symptom.** `PlantedBugTest` failed because the relays had not ended their warm-up after 120 s. A passing run took 124 s in all.

**Cause.** The test plants a sleep of 2 ms after each write of a key. The warm-up makes 36,000 such writes, which slept for at least 72 s.

**Fix.** The planted sleep skips the warm-up's thread. The measured run and the assertions are the same.

**Test.** `PlantedBugTest.reportsWideSpreadWrongRefusalsWrongFlagsAndWrongCorrections`.
