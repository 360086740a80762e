# Blocked standard error kept a replica from starting

Found by an independent model tester of the host. Restarted on a full pipe, a replica was unreachable after 45 s.

**Cause.** The queue for log output was installed after the services had started, and the log logs while it loads.

**Fix.** The queue is installed first. If the start fails, standard error is put back, so that the reason is printed
before the process exits.

**Cost.** None.

**Test.** `BlockedNodeTest.startsWhileStandardErrorIsBlocked`.
