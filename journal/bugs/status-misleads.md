# `status` suggested a restore for a lagging follower, and named a deposed leader

Found by independent model testers.

| Symptom | Cause | Fix |
|---|---|---|
| A follower that received no large packets was "waiting until: log is restored" | The name of the readiness condition, which has nothing to do with `log restore` | It is `the replica has caught up` |
| A follower without a leader cited `log recover` | Any reported commit beyond its own log gave that advice | The advice needs a majority of intact replicas that lack the commit. A refused recovery is no longer cited once a peer leads |
| After a restore, the headline named the leader of term 995729, although another led term 995730 | By reading: the table used the consensus role, and the headline the sequencer's, which changes later | Both use the consensus role. The cluster is ready once that replica's sequencer leads too |

Epochs are random numbers, and a second restore of one backup can start at a lower term than the first. So of two leaders, the one whose epoch more replicas report
comes first, and the term decides only within an epoch.

**Test.** `RecoveryTest.laggingFollowerAdvisesNoRecovery` and `ClusterStatusTest`.
