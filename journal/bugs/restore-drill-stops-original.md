# A restore drill disturbed and stopped the live cluster

Fixed. Found by independent model testers of the log and of the operator's tools.

**Symptom.** A backup was restored at other addresses, with the same certificates. The live spare became unready every 2.5 s. With cloned data directories on the drill's
ingress and relay, the live leader resigned, and `log recover` reported a loss that had not happened.

**Cause.** The restored topology had the live addresses, so the drill dialed them. Its replicas replaced the live peers' streams, and its relay reported that the live epoch had ended.

**Fix.** A new epoch takes its addresses from the cluster file, and an epoch ends only those of its own [site](../cluster-sites.md).

Three further rules hold where a cluster file names an address of the other cluster. The testers had read the last two as leads.

- A `Hello` carries the sender's epoch. It is refused if that is neither the receiver's nor that of the process at the peer's address. A node that announces another epoch claims no identity and moves no member.
- An empty disk accepted any leader. It now follows only an epoch that a replica which it has dialed reports.
- A starting node took its first epoch from any one replica. It now waits until no other answer could outnumber that epoch.

**Cost.** A starting node with only one reachable replica waits for its attempts at the others to fail. After a restore, a member that the leader's file lacks is unreachable until it starts and announces its address.

**Tests.** `ChangedClusterRollbackTest.restoreAtOtherAddressesUsesNoAddressOfBackup` and `witnessesOfRestoreAtOtherAddressesStopNothing`;
for the further rules `RestoreDrillTest`, `nodeOfAnotherEpochMovesNoMember`, `startingNodeFollowsEpochOfMostReplicas` and `RegistryEpochTest.takesNoFirstEpochFromOneReplicaAlone`.
