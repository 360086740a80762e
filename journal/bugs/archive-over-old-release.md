# An archive that was unpacked over an earlier release ran the earlier release

Found by an independent model tester of the host and packaging.

**Cause.** The launcher put `lib/*.jar` on the class path, and the old versions sort first.

**Fix.** The archive lists its own jars, and the launcher loads only those. There is no cost.

**Test.** `bin/test` runs the archive's demo beside a stale jar whose name sorts first.
