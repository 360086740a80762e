# A drill whose file named one live replica took a member's identity, or halted the market

Fixed, the commands only by [a second change](drill-command-reaches-live-leader.md). Found by an independent model tester of the [rules for copies](restore-drill-stops-original.md).

**Symptom.** The drill's cluster file still had the live spare. One restored replica took the identity and the logged address of a restarting live voter, which then exited.
The drill's `halt` halted the live market.

**Cause.** A restored log has no epoch until its first leader, and a node without an epoch counted as a starting member. It also adopted the live topology, which led commands to the live leader.
And a command took the first leader that answered at any address of its file.

**Fix.** A replica whose log has another history claims no identity, unless it is at its member's address or that is unknown. A replica on a restored log adopts only the topology of that log's epoch.
If a leader has most of the file's replicas at other addresses, a command waits for those, and ignores the leader if one has another epoch.

**Cost.** A replica that starts on a restored log after its epoch has begun must be at the address that the leader knows, or start on an empty disk. With a file in which most
replicas' addresses are outdated, a search for the leader can wait 2 s for them.

**Tests.** `ChangedClusterRollbackTest.restoredReplicaOfCopyNeitherMovesMemberNorAdoptsTopology` and `LeaderSearchTest.ignoresLeaderIfFileHasAnotherEpochAtOtherAddresses`.
