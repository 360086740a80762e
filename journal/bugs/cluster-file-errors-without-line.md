# Three wrong values in the cluster file had no line number

Found by an independent model tester of the firms' interfaces.

**Cause.** `[http] bind` was not checked until a node bound it. An invalid `data_directory` threw from `Path`, and the checks
against `eviction_timeout` ran outside the tables that know the lines.

**Fix.** Each is checked when the file is loaded, and names its line. A relation names the key that the file sets.

**Test.** `ClusterFileTest.namesLineOfWrongValue`.

**Cost.** Not benchmarked separately. [The cost of all fixes](../cost-of-fixes.md) was measured together.
