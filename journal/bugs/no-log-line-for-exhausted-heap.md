# A node logged no cause when its heap was exhausted

Found by an independent model tester.

**Symptom.** The node exited without an `exits because` line, and with nothing on standard error.

**Cause.** With `-XX:+ExitOnOutOfMemoryError`, the JVM prints to standard output and exits before any Java handler runs.

**Fix.** `-XX:OnOutOfMemoryError` runs `echo` to standard error first. Handling the error in Java was rejected: futures and scheduled
executors catch it, so a node could continue without one of its tasks, and logging needs heap.

**Cost.** The line names the process id, not the node or thread, and the exit status stays 3. It needs `/bin/sh` and `timeout`, and
a blocked standard error delays the exit by 0.5 s.

**Test.** `OutOfMemoryExitTest`. A real relay with a heap of 10 MiB also logged the line.
