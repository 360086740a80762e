# A drill's command reached the live leader

Fixed. Found by an independent model tester of the [rules for copies](restore-drill-stops-original.md).

**Symptom.** The drill's cluster file still had the address of the live leader, and that replica's copy was not started. The drill's `status` showed the live nodes, and its `halt` halted the live market.

**Cause.** A command cannot tell such a file from an outdated one of the live cluster, unless a replica at another of its addresses contradicts the leader.

A [first rule](drill-replica-takes-live-identity.md) counted only an answer with the topology of another epoch, which a restored replica lacks until the drill has a leader.

**Fix.** A replica's health reply also names the history of its log, and one of another history contradicts the leader. A moved replica that is only starting has the leader's history, or none.
The refusal first said "has epoch X, but the nodes of the cluster file have [X]"; it now names the other history (`namesExcludedEpochAsReasonToIgnoreLeader`).

**Second fix.** While no replica of the drill answered, the command still reached the live leader. A live follower's address in the file led there too, since the command adopted that follower's view.
That may be why a second model tester's `status` showed the live leader just before its `halt` was refused; it was not traced.
Now a command uses a node's view or leadership only if the file is recognized. Either at least half of its replicas are at addresses that the node has in its topology or its own cluster file, or one of the others answers with the same history.

| Option | Verdict |
|---|---|
| Refuse every file in which most addresses differ from the topology | After two replicas have moved, `halt` would fail with the file that the unmoved nodes still use (`MovedNodeTest`) |
| Log each member's former addresses | A format change, which knows nothing of the moves under 0.4.0 |
| **Also accept the addresses in a member's own file** | A refusal means that the member has a newer file, which the operator can copy |

**Cost.** A file in which most replicas' addresses are outdated is refused once the remaining nodes have started with newer files. The error says to update it.

**Third fix.** A third model tester saw `halt`, `firm revoke` and `member remove` refused. But `status` still named the live leader, and `log scrub` started on the live replica, because both address the file's nodes without a leader.
Both now first ask every replica for its health, and report one that fails the rules above as unreachable, with the reason (`AdminClient.callMembers`). The search's own answers did not suffice, since it ends at the drill's leader, before a live follower answers.
That costs one more round trip. `status` still shows a live ingress or relay whose address the drill's file has; it only reads them.

**Fourth fix.** A fourth model tester ran the drill beside live replicas of 0.4.0, and its `halt` halted them in 4 of 4 configurations. Their health has no view, so the rules above were skipped.
The command now takes the view from their status before it applies the rules. It then waits for every replica's answer or timeout. Such a replica does not state its own file, so a file in which most addresses are outdated is refused, and `status` shows its moved replicas as unreachable.
Beside a paused follower, `halt` took 3.1 s instead of 1.4. Both costs end with the replicas' upgrade. The same tester then reached the live leader through an ingress or a relay of 0.4.0, whose answer no longer counts.
A drill's `log recover` needed [another rule](drill-recovery-reads-live-replica.md).

**Limit.** A drill on the former hosts whose replicas are all stopped can have exactly the file of a live node. Its commands then reach the live cluster, as those with that node's file must.

**Tests.** In `LeaderSearchTest`: `ignoresLeaderIfFileHasAnotherEpochAtOtherAddresses`, `ignoresLiveLeaderIfNoReplicaOfDrillReportsItsHealth`, `ignoresLiveLeaderOfRelease040`, `liveIngressOfRelease040DoesNotMakeLiveLeaderRecognized`, `ignoresViewOfLiveFollowerIfNoReplicaOfDrillReportsItsHealth`, `findsLeaderWhoseOwnFileHasFormerAddressesOfOthers`, `scrubOfDrillSkipsLiveReplica` and `scrubOfStoppedDrillSkipsLiveLeader`.
