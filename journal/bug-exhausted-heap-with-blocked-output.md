# A node with an exhausted heap does not exit while its standard output is blocked (open)

Found by an independent model tester of the operator's tools. 0.2.0 has it too.

**Symptom.** With standard output on a full pipe, the node was still running 20 s after its heap was exhausted. With only standard error blocked, it exited.
The systemd unit sends both to the journal, and its watchdog is set to 30 s.

**Cause.** The JVM prints to standard output before it runs `OnOutOfMemoryError` or exits.

**Failed attempt.** With `-XX:-DisplayVMOutput` the node exits. But that option also hides the JVM's errors at the start: with a wrong heap size, it exited with 1 and
printed nothing. That is the likelier fault, so the option was not kept. [Handling the error in Java](bug-no-log-line-for-exhausted-heap.md) is unsafe.

**Test.** `OutOfMemoryExitTest.exitsWhileStandardOutputIsBlocked`, expected to fail
