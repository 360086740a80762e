# A node with an exhausted heap did not exit while its standard output was blocked

Found by an independent model tester of the operator's tools.

**Symptom.** With standard output on a full pipe, the node was still running 20 s after its heap was exhausted. With only standard error blocked, it exited.

**Cause.** The JVM prints to standard output before it runs `OnOutOfMemoryError` or exits.

**Fix.** As a node starts, `JvmOutput` replaces descriptor 1 with a non-blocking pipe of 1 MiB, which a thread copies to the log's queue. No write of the JVM can
block there any more, a thread dump's included. The JVM's errors at its start precede this, and stay visible.

| Other option | Verdict |
|---|---|
| `-XX:-DisplayVMOutput` | Tried. The node exits, but with a wrong heap size the JVM exited with 1 and printed nothing |
| [Handling the error in Java](no-log-line-for-exhausted-heap.md) | Unsafe |
| `O_NONBLOCK` on the inherited descriptor | Not tried. The parent and standard error share that flag |
| `/dev/null` as descriptor 1 | Not tried. It loses thread dumps |

**Cost.** One blocked thread and three descriptors. It applies only on Linux.

**Measured.** A real relay with standard output on a full pipe exited with 3 in 7 of 7 runs with a heap of 12 or 14 MiB. With 8 MiB or less, the heap is exhausted
before the node starts, and the JVM still blocks on that error. With 10 MiB it often runs on without the error, whether or not the output is blocked.

**Test.** `OutOfMemoryExitTest.exitsWhileStandardOutputIsBlocked`.
