# `SupervisionTest` failed by chance with "Java heap space"

Found by CI, once.

**Symptom.** The test's JVM ended with `Java heap space` and no stack trace, after the class's usual duration.

**Cause.** The test killed the cluster 3 to 12 ms after the last acknowledgement. Only a later record shows a commit, so `orders` could rightly list
the last rows as `in_doubt` and exit with 2: in 1 of 14 runs of that step alone. The failed assertion's message was then the whole CSV, 146 MB, and Surefire exhausted
the heap while reporting it. A forced failure gave the same output as CI. CI's log does not name the assertion, so this cause is inferred.

**Wrong guesses.** Earlier test classes leak nothing: 20 MB are live before this one. The CSV itself fits: the class passes with 768 MB of its 2 GB.

**Fix.** Before the kill, the test waits until the log shows the commit of the last session end, which no outcome follows. Its workload and assertions are unchanged, and
`IncompleteSourceTest` covers rows in doubt. `runSuccessfully` reports only the end of a failed command's output.

**Cost.** The test waits 1 s for the session end. The product is unchanged.
