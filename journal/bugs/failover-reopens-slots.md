# A new leader reopened the closed slots of an idle market

Found by an independent model tester of the clients' record.

**Symptom.** When the leader and an ingress failed together in an idle market, that ingress's gateways had orders acknowledged that were 300 ms late.

**Cause.** The horizon is logged only with an entry that has content. The next leader took a handover's floor from the logged one.

**Fix.** The leader reports its horizon with each source's progress, once every order below it is committed. A source repeats the latest
one when it resumes, and no logon's floor is lower. Logging idle horizons would cost a disk write for each slot.

**Cost.** One field each in `Outcomes` and `SourceResume`, between nodes. If every ingress restarts as well, only the logged horizon is known.

**Test.** `LateOrderTest.refusesOrderThatWasLateBeforeIdleLeaderAndIngressFailed`.
