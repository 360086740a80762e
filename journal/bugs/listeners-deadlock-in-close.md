# Listeners that closed each other's client deadlocked

Suspected by an independent model tester of the clients from reading the code, and reproduced in a unit test of the event loops.

**Symptom.** If two event loops closed each other from their own threads, neither `close()` returned.

**Cause.** `EventLoop.close` joined the loop's thread unless that thread was the caller.

**Fix.** `EventLoop` records which thread joins which, and omits the join that would complete a cycle.

**Cost.** That one `close()` returns while the other client's callback is still running.

**Test.** `EventLoopTest.loopsThatCloseEachOtherDoNotDeadlock`.
