# `log transfer` failed if the leader changed meanwhile

Found by an independent model reviewer, in a search for tests that can fail by chance. It was shown against scripted
replicas, not on real processes.

**How it showed.** The command exited with "replica-1 is not the leader", or with "the transfer did not complete" after
10 s. `log replace` could hand the leadership back to the replica that was about to be replaced.

**Cause.** The command sent one request, to the replica that had led a moment earlier. `log replace` asked whichever
replica led by then to transfer to any follower.

**Fix.** `LogOperations` repeats the request until the intended replica leads, or for `log replace` any other. A transfer
blocks appends, so a leader that has started one gets the next request only after 5 s.

**Cost.** A transfer to a stopped replica is refused after 10 s instead of at once.

**Test.** `OperatorProcedureTest`.
