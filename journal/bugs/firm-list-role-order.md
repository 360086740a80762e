# The order of roles in `firm list --json` varied

Found by an independent model tester of the operator's tools.

**Symptom.** Six runs against one unchanged cluster printed a firm's two roles four times in one order and twice in the other.

**Cause.** The command printed a hash set, whose order differs between JVMs. The table already sorted it.

**Fix.** The JSON has the order of the table.

**Cost.** None.

**Test.** `FirmPrinterTest`
