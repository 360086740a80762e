# A refused import left its staged credentials

Fixed. Found by an independent model tester of the operator's tools, in one run on real processes.

**Symptom.** Four commands that exceeded the registry's 2 MiB left 15,863 `.pending` files.

**Cause.** The size was checked after the files were staged, at a point where a failure counts as a change that may have been submitted.

**Fix.** It is checked as a part of the edit: before the files are staged, and before each attempt. A second model tester showed the need for the latter, with two concurrent commands.

**Tests.** `ControlServiceTest.stagesNoCredentialsForRegistryBeyondItsLimit` and `discardsCredentialsIfConcurrentChangeFillsRegistry` failed first.
