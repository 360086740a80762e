# `log declare-lost` failed after replicas were stopped one at a time

Found by an independent model tester of the operator's tools, on real processes.

**Symptom.** The replicas were stopped 5 s apart, and the last one's host was lost. The command elected no leader.

**Cause.** The first replica had been suspended. The declaration only opened the recovery gates, and that replica's vote
still did not count.

**Fix.** Each replica that is declared lost lets one suspended replica count, until the lost one sends a message or another
leader is followed. A quorum is still a majority of real disks. The lost disk is one of the damaged minority, so the quorum
includes an undamaged disk that is not suspended, and every recovery gate awaits that one's report.

A suspended replica cannot stand, so it also votes for a log that is shorter than its own but has every commit that it knows.

**Attempts that Spin refuted.**

- Ending all suspensions with the declaration (`DECLARATION_ENDS_SUSPENSIONS`, with five replicas).
- Applying it in the current term. A deposed leader then commits with an old confirmation of the suspended replica, which
  has since elected the lost one (`DECLARATION_IN_CURRENT_TERM`). So it applies from the next term.

**Still open.** By the same reasoning, a suspended replica requires a candidate to have its last term. If it alone received the
lost leader's first record, the replicas still need a forced recovery
(`OpenLogBugsTest.suspendedReplicaWithLaterTermReplacesLostLeader`).

**Tests.** `ElectionLivenessTest.replicasThatStoppedOneAtATimeRestartWithoutLostLeader` and the four tests after it.
