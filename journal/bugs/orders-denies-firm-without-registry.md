# `orders --firm` reported an existing firm as unknown

Found by an independent model tester of the operator's tools.

**Symptom.** For two exported segments of 0.1.0 with 65,422 rows of the firm `acme`, the command printed "the history has no firm 'acme'"
and exited with 2. With the first segment in the export too, it listed the firm's rows.

**Cause.** Version 0.1.0 logged the firms only when they changed, so those segments hold no firm name. The search took a missing registry
for an empty one.

**Fix.** The error says that the source holds no registry, and how to select the rows by gateway id. The exit status stays 2, because
the source does not show whose the rows are.

**Cost.** None.

**Test.** `HistorySearchTest.reportsMissingRegistryInsteadOfUnknownFirm`
