# A drill's command reached the live leader

Partly fixed. Found by an independent model tester of the [rules for copies](restore-drill-stops-original.md).

**Symptom.** The drill's cluster file still had the address of the live leader, and that replica's copy was not started. The drill's `status` showed the live nodes, and its `halt` halted the live market.

**Cause.** A command cannot tell such a file from an outdated one of the live cluster, unless a replica at another of its addresses contradicts the leader.

A [first rule](drill-replica-takes-live-identity.md) counted only an answer with the topology of another epoch, which a restored replica lacks until the drill has a leader.

**Fix.** A replica's health reply also names the history of its log, and one of another history contradicts the leader. A moved replica that is only starting has the leader's history, or none.
The refusal first said "has epoch X, but the nodes of the cluster file have [X]"; it now names the other history (`namesExcludedEpochAsReasonToIgnoreLeader`).

**Open.** If no replica of the drill answers within 2 s, its file equals an outdated file of the live cluster, and the command reaches the live leader.
In a second model tester's run the drill's `halt` was refused, but its `status` had shown the live leader just before. That was not traced.

**Test.** `LeaderSearchTest.ignoresLeaderIfFileHasAnotherEpochAtOtherAddresses`. `ignoresLiveLeaderIfNoReplicaOfDrillReportsItsHealth` is an expected failure.
