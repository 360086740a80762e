# A `firm` command could succeed without its change

Found by reading, by an independent model tester of the firms' interfaces.

**Cause.** A command returned as soon as the leader's registry held the change. A deposed leader that had missed a
`firm reinstate` still showed the firm as suspended, so a second `firm suspend` reported success and committed nothing.

**Fix.** Every change commits, also one that seems to be in force already. A repeated command now costs one log entry.

**Test.** `ControlServiceTest.commitsChangeThatOnlyDeposedLeaderAlreadyHas`.
