# An export mixed two histories after a restore

Found by an independent model tester of the operator's tools.

**Symptom.** After one conflicting file was moved away, `orders` listed over 4,000 sequence numbers twice.

**Cause.** Neither the exporter nor the reader compared the checksums that link segments.

**Fix.** Both do, and the error and the procedure ask for a new `export_directory`.

**Test.** `MixedExportTest`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
