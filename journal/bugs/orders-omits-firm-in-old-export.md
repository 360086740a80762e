# `orders --firm` omitted rows of an export that 0.1.0 began

Found by an independent model tester of the operator's tools.

**Symptom.** After the export's oldest segment was removed, the command printed 95,027 of 261,527 rows and exited with 0.

**Cause.** Version 0.1.0 logged the firms only when they changed, and an export has no snapshot. Rows more than three segments before the
next registry had no firm, so none matched.

**Fix.** The search reads on to the next registry, however far. It names the same owners, because gateway ids are never reassigned.

**Cost.** Such a search reads the export up to that registry.

**Test.** `HistorySearchTest.namesFirmFromLaterRegistryIfSourceHasNoEarlierOne`
